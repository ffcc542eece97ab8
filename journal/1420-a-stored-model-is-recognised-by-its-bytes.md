# 1420. A stored model is recognised by compiling for its interface

Status: current. It replaces [766](bugs/766-resuming-a-model-that-is-now-refused.md).

## The problem

A simulation resumes only if the script's module equals the stored one. Kernel interface 3 changed how an aggregate addresses its
cells, so that stencils have formulas. Every module therefore differs from every stored one, and no script would resume.

## Options

| option | cost | why not |
|---|---|---|
| refuse, and point to `cluster.open` | nothing | every forecast script breaks, the storm's too |
| compare the declarations, and cross-check the stored module against the script | about 60 lines | a sample misses an edit in a rare branch, and the old module would then run in silence |
| keep each release's compiler behind a flag, as for 0.2.0 | 73 lines in 20 files | it keeps that release's wrong answers running |
| **compile for the stored interface, with the present compiler** | one more loop, 20 lines | chosen |

A model states its interface, and the ledger still compares bytes. So nothing is guessed. A model that an earlier release
miscompiled has other bytes now, and is refused. `cluster.open` cannot know that, since it has no Python to compare with: such a
simulation stays readable, and can be run on that way.

All 21 specimens and 160 random models of bce1a305 compile to that release's exact bytes. That will end for a model whenever the
compiler's output for it changes. Its script then gets the refusal, and `cluster.open` still works.

## The fast path of stored modules

Interface 3 had made the lifter's affine addresses (`Node::Place`) unnecessary, and they had been deleted. Without them a stored
storm would run its aggregate in the sandbox for the rest of its life. They are back, in 70 lines, for modules of interface 2.

## Two changes that no conflict showed

- The coding of residuals had changed with no mark, so every stored difference would have decoded to wrong cells. A tile now says
  which coding it has, in a spare bit of its last byte. The new one saves 6.5% on the codec's test block (5,481 bytes against 5,863).
- Slot 20 of the frame had changed from the end of a patch to its extent. The sandbox fills it by the module's own version.

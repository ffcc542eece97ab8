# 5736. `prune` gives up a branch, but never deletes its states and batches

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: other (the archive keeps the whole abandoned history for the simulation's life, out of every command's reach).
Promise: archive.md: prune "removes the simulations that were deleted before that age", and keeps a branched simulation's files "until one of them has been deleted and pruned".
How it showed: back up at 100, run to 300, return and `--take-over`, run to 800 with other batches, prune three times. `archive deleted` is empty. The branch's states 150 to 300, and both copies of its four batches, are still there.
Control: they go if the other branch is deleted too.
Cause: `delete_folders` (crates/archive/src/prune.rs:155) deletes only a released branch's records, and `Pruner` knows only the files of the surviving branch's manifests.

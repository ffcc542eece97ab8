# 5310. Leads and sweeps of the archive

Status: current

## Leads

These are the ones that [4410](4410-leads-on-the-archive-and-the-service.md) had only read, or had left.

| lead | outcome |
|---|---|
| An expired commit was readable before a restore, and not after it | A bug: [5300](bugs/5300-a-late-tag-on-a-predecessor-was-not-archived.md) |
| `verify` skips `count.json` and `deleted/` | Tried. It names and mends both |
| A fork is repeated after its parent's `set_aside` | Tried, also after a restore. It gives the same fork |
| A server ignores `If-None-Match` | Tried with two clusters that race. After `set`, both were left without the archive and said so, and what the first had archived was restored. Of two restores, the first ended with a conflict. The guide requires the header |
| An empty `AWS_ACCESS_KEY_ID` or `AWS_PROFILE` | True: either counts as set. The first signs with an empty key, and the second is refused at `set`. Not changed |
| A `services` section; a default profile that has no keys at first | Not tried, since either needs a client with no explicit endpoint or no keys |
| A versioned bucket frees nothing; a repeated `link` on NFS | Not tried. The guide has the first. By reading, the file's contents decide the second |
| `verify` skips a simulation that awaits its predecessor | True, by reading. It lasts until the archive of an upgraded folder has caught up |
| Files of a history that was given up stay | Open: 5736 |
| The rescue's report; a removed reader; Object Lock; renewal of keys; a folder that hangs; memory; IODA's derived values and tilt; Slurm's dotted names | Each has a test or an entry already: 3513, 3721, 4600 and `tests/archive` |

The archive of the last release was restored, continued to commit 320, pruned from 9 states to 5, and restored again with the same bits.

## The random test

Its long histories now also draw rescues, branches, refusals beside a recall, restarts before a manifest, and restores after trials.
One build had a switch to undo each [rule](3300-five-rules-for-the-archive.md), as its planted bug does. Seeds were run from 1 on, and seeds 1 to 5 pass with no rule undone.

| rule undone | first seed that fails | how |
|---|---|---|
| one set has the promised commits | 1 | a retained commit has expired |
| nothing is reported before a catalog | 5 | a restore lacks a reported commit |
| only a missing or wrong file is damage | 1 | a refusal makes a commit look expired |
| a term needs no unknown pruning | 4 | `verify` finds a damaged state |
| an id is not an identity | 1 | an old handle reaches another simulation |

**The goal of 2,000 fresh seeds is not met: 59 have passed,** and 20 more of the earlier form. A seed takes about 20 s of processor time, half of it in the nodes, so 2,000 need 11 core-hours.
The guess that they mostly wait was wrong. Checking each copy beside the next step saves only waiting. Three runs failed:

- Seed 5 expected a commit that was rightly pruned before a restore went back to a tag. The test now tracks that.
- Seed 5 also met a founder that hung after one slow flush, which is a bug of consensus.
- Seed 30060 had no answer to a take-over in 60 s, at the lowest priority on a full machine. A node logged that its main thread hung. It was not examined further.

## A second reading

The tests of 4400 and 4401, and of 4403 to 4409, each fail with their fix switched off. The older tests that those fixes changed are as strict as before:
they damage both copies where they need a failure, and the service's accept less.

# 5709. `prune` sees that a tag's state is damaged, deletes what it could be recomputed from, and says nothing

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: lost data (one flipped bit, and the documented daily routine).
Promise: P157 (prune keeps all that a tag needs), P156, P82.
How it showed: tag commit 100, run to 400, flip one bit of states/100. `verify --newer-than` (which the docs run with 2d, while prune works at 30d) passes. `prune` succeeds. After a restore the tag cannot be read.
Control: with no prune it is recomputed from state 50.
Cause: `Pruner::step` (crates/archive/src/prune.rs:228-233) deletes the earlier states and batches before `copy_states` reads the state that they back. That then swallows the damage (`None => break`, line 271).
The kept states need to be read and copied before anything ahead of them is released. A prune that is interrupted between the two also leaves one copy.

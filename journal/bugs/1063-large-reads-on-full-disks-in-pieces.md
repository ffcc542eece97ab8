# 1063. A large window of an old commit answered 503 on full disks

Status: current

Area: memory

**How it showed.** This was the known issue of [717](717-reads-without-disks-over-http.md). While the disks took no writes, a window of over a sixteenth of a node's memory answered 503.

**Cause.** The whole window was one cone, which must fit an eighth of one node's memory.

**Fix.** A window that cannot be computed is halved along its longest axis, down to 1,024 cells, and its pieces are computed one after another (`gateway/read.rs`).
Two machines must agree on each piece. If any piece fails, so does the read, so no answer is partial. A commit never changes, so the pieces cannot mix two states.
The read takes at most half of the share for requests, which leaves room for reads of stored commits.

**Test.** `test_a_large_window_of_an_old_commit_on_full_disks_is_computed_in_pieces` fails without the fix. It has three periodic axes, a halo, observations, and reads the second of two fields.
The script of 717 also passes. The simulator's grids are too small to be divided.

**Cost.** Neighbouring pieces compute their common halo twice. A read that fails for another reason is tried once for each halving before it answers 503.

**What is left.** The smallest piece can still depend on too much: a reach of 50 cells over 20 iterations, or more rows in one tile of 2^18 cells than an eighth of the memory holds.
That is a known issue, `tests/known_issues/scripts/wide_cone_of_an_old_commit_fails_on_full_disks.py`. The answer is an error, and the read succeeds once there is room.
Dividing such a cone in time does not help: without a place to keep the middle iteration, each of its pieces is computed again for every piece that reads it.
It needs a replay that commits in the memory of all nodes, which was not built.

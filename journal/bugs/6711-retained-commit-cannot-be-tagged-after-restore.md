# 6711. After a restore from the archive, a commit within the retention cannot be tagged

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.
Harm: other (a commit that its owner wants to keep is left to `prune`). Promise: P151, P3. Regression since 1fa55793: no.

**How it showed.** A simulation at commit 200 with a retention of 100 is restored. `sim.tag("storm", 199)` raises "iteration 199 has expired; the oldest kept is 200. To keep a commit, tag it, or choose a longer retention".
`fork(150, later_batches=True)` is refused too. Both work with no restore. Reading and a plain fork still work.

**Cause.** `Ledger::tag` (ledger/src/data/retention.rs) asks `check_retained`, which knows only the disks. `Ledger::promised` has the commit, and `earlier_tags` could hold the tag.

**Fix.** Any promised commit that the archive has can be tagged, as the tags that a restore brings back are. `prune` already keeps those. The call no longer waits for copies on the disks, which also made the repeat of a restored tag hang. A fork with `later_batches` still needs a commit on the disks.

**Test.** `test_a_retained_commit_can_be_tagged_after_a_restore_and_outlasts_a_prune`.

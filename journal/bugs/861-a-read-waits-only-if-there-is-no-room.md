# 861. A read waits for the run only if there is no room for both

Status: current

Area: copies and disks

**How it showed.** Two of six disks failed their writes, and the other four were nearly empty. A read of a superseded commit was never answered while the run went on.

**Cause.** [689](689-copies-move-from-full-disks.md) shows that a read must wait where the disks have room for only two more states. But the rule asked only how many disks were full or failing: two of fewer than 16, or 27 of 400.

**Fix.** The run comes first only if the working disks that are not full could not hold the whole reservation by themselves. The reservation includes one replay.

**Test.** `a_read_does_not_wait_for_the_run_while_the_disks_that_are_not_full_have_room_for_both`.

**Cost.** A disk's size is up to 10 s old. If it is wrong, the replay can fill more disks, and the run then comes first as before.

**What remains.** The test is cautious: it gives the full disks no credit for what they hold. So a read can still wait on a cluster that is nearly full and would just have room.
The other limits in 689 hold as argued. A lease ends for a run only when fewer than two machines can work, and a read's 503 comes only after its replay has made no progress.

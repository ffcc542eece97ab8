# 4719. A lease ends on empty disks if a run passes an anchor within 10 s after they were full

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** lost data (a pinned commit answers 410, 0.3 s after it was read). An ordinary fault, default retention.
**Promise:** P6, P56. The fix of 3603 is partial. It is not the known issue of tight disks: there is room for 500 states when the lease ends.

**How it showed.** The recorded run 771007 (`archive`) lost a lease just after four disks had refused writes for 8 s, probably for this reason. Staged: three nodes, and commit 10 is held. Another program fills the file system
for about 10 s, and its file is deleted. `run(155)` then succeeds, and the Dataset raises `ExpiredError` (2 of 2). If the run waits for the nodes' next measurement, the lease lasts.
A run that was paused by the full disks resumes in just this window by itself.

**Cause.** crates/ledger/src/data/retention.rs:388: `expire` ends leases by `enrolled_bytes()`, and not by the leader's `recent_disk_bytes`. Journal 3603 says that the run "needs the room then", but the figure is
up to 10 s old (node/src/disk.rs:174), and the disks are empty by then.

**Fix.** No lease ends for room ([4100](../4100-a-lease-is-never-ended-for-room.md)).

**Tests.** `a_run_waits_for_a_lease_whose_anchor_takes_its_room`.

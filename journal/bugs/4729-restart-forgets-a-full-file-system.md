# 4729. After one node restarts, batches pass the disk reservation for 10 s, and the run then stands still

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** crash or hang. One restart, where the file systems have less room than `--disk` (documented: "a node's disk counts as its `--disk` limit, or as what its file system has room for if that is less").
**Promise:** P58, P25, P26.

**How it showed.** In the recorded run 771014 the cluster had reserved 41 MB of 16 MB, and never went on. Staged: three nodes with `--disk 1GB` on file systems of 130 MB. Batches are refused after 47, as they should be.
One node is restarted. Eleven more are acknowledged, until the disks are really full. `run(50)`, which would make them expire, then makes no commit in 45 s (1 of 1; 2 of 2 when all three restart).
If the client waits 12 s after the restart, none is taken and the run ends.

**Cause.** Every join states the budget and not the measured room: crates/protocol/src/member/mod.rs:175, taken by ledger/src/members/member.rs:386. The first measurement comes with the scrub,
10 s later (node/src/disk.rs:174). The same holds at a cluster's first start.

**Fix.** The node measures its disk when it starts, and every join states the last measurement.

**Tests.** `test_a_disk_counts_as_no_more_than_its_file_system_from_the_start`.

# 1223. A failing disk hides that its node cannot be called

Status: current; open

**How it showed.** In an attack on [1026](1026-a-reader-waited-for-a-cut-off-holder.md), on seven real nodes. One holder of a leased block was destroyed. The other could not write, and a firewall dropped all calls to it.
Every read ended with 503 after 20 s, although an anchor could be read. This breaks P28. Nothing is lost or wrong, and stopping that node ends the wait.

**Cause.** A member has one status. A failing disk comes before failed links, and such a node counts as a holder that all can reach, so nothing is computed again.

**Why it is open.** We tried no fix. Letting failed links come first would hide the disk from the rules for full disks, and such a node could be given work again when machines are few.
Not counting those holders would start replays whenever disks are full. The ledger needs to record both causes.

**Test.** `a_last_holder_whose_disk_fails_and_that_nobody_can_call_is_not_awaited`, which is expected to fail.

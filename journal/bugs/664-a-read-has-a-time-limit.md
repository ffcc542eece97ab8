# 664. A read has a time limit

Status: current

Area: copies and disks

**How it showed.** One node's reads hung while it took one batch a second. A run and a reader waited for 90 s, with a healthy second copy of every block and all nodes `up`.

**Cause.** A disk counted as stuck only if no operation at all finished for 20 s, and a fetch turns to another holder only when the ledger changes.

**Fix.** A read that has been the oldest for 20 s, plus the time for its bytes at 1 MiB/s, counts as failed ([660](660-a-record-that-cannot-be-read-is-withdrawn.md)).
The node is then given no writes, so if its other reads hang too, the earlier rule takes it out of the cluster.

We first took the whole node out for one overdue read. A scenario with a slow disk then lost a node for a single read of about 40 s, after the disk had been mended.

**Test.** `hung_reads_on_a_node_that_still_writes`, which fails on six seeds of six without the limit.

**Cost.** None while reads finish.

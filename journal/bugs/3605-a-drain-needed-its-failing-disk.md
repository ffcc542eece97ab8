# 3605. A drain of a node with a failing disk ended as a crash

Status: current

Area: voters and members

**Who found it.** An outside test of power cuts, failing disks and slow links, on real nodes.

**How it showed.** The node had left the cluster, and exited with 1. If its disk hung, it did not exit (P51).

**Cause.** The last step wrote the file `drained` to that disk.

**Fix.** The node gives that 20 s, logs a failure and exits with 0.

**Tests.** `test_a_node_that_cannot_write_that_it_has_drained_still_exits_with_0`. No test has a disk that hangs at that moment.

# 975. A healthy node was blamed for its link to a paused one

Status: current

Area: checks and costs

**How it showed.** In a test of the health monitor, taken from 924554cb (kept as c66de0b, its entry 351). A node paused during a long iteration, so the leader waited for it.
One neighbour reported their link as failed, and that neighbour was excluded.

**Cause.** [634](634-failed-links-are-probed-and-bypassed.md) counts a link if both ends have reported since it began to fail. A link's silence can begin just before the paused node's last report.

**Fix.** A link also does not count while either end's report is overdue by more than 0.3 s. Such a node is found by its silence.

**Test.** `nobody_is_blamed_for_a_failed_link_to_a_node_that_is_being_waited_for`, which failed before the change. The planted bug is `health-paused-node-looks-cut-off`.

**Cost.** A node that is cut off from the leader too is excluded only after the timeout for silence, which is at most 5 s.

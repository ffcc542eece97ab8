# 707. A node that forwarded around a failed link held any amount

Status: current, and changed by [710](710-a-forwarder-reserves-first.md)

Area: memory

**How it showed.** A gateway could reach only one node, which had 128 MiB, and served 16 large reads over a link that stalled now and then. That node reached 175 MiB.

**Cause.** A [forwarder](634-failed-links-are-probed-and-bypassed.md) held each response until the caller had taken it, outside its pool. The callers' windows
follow the memory of the sources, and know nothing of the forwarder's or of each other.

**Fix.** A forwarded request or response of over 64 KiB is counted as `forwarded` until it has been sent on. One that arrives while the earlier ones take over a
sixteenth of `--memory` is dropped. The caller sees a failed link, and tries again through the next forwarder (`peers/links.rs`).

Waiting for room was rejected. A forwarder does not know a response's size until it has it, and a request can wait at its source for an iteration that needs a later request.

**Test.** `test_a_node_that_forwards_to_a_slow_reader_holds_only_its_share`: 175 MiB without the fix, and 76 MiB with it.

**Cost.** Behind a slow link, some responses are sent more than once. A node's report has one more figure. A message is still in memory from its arrival until the node's thread sees it.

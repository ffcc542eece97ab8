# 634. Failed links are probed, remembered and bypassed

Status: current

Area: leaders and links

**How it showed.** Three partial partitions stopped every commit until they were healed.

1. Two racks could not reach each other, and a third reached both. Some batches had all three copies in one rack.
2. The leader of three nodes lost large packets, and blamed the other two in turn.
3. The two holders of a new anchor's block lost their links before its third copy was made.

**Causes.** A link's failure was known only while work used it and both ends were up. So excluding a node erased the evidence,
the two ends of the remaining link tied, and each end of a quarantine stopped commits for another 5 s. A node that needed a value
from excluded holders asked them for ever. And any anchor counted as readable on partitioned holders.

**Fix.**

- A node probes a failed link every second until it works, with 12 KiB each way. A small response does not clear it.
- The leader keeps a vertex cover of the failed links. It excludes the end with the most, and counts the links of excluded nodes too.
  A node stays excluded while it has a failed link to a node that is up. If too few machines are left, only as many return as are needed.
- A link counts only if both ends have reported since it began to fail. With a long timeout, a paused node's neighbours were blamed.
- While a link has failed, a third node forwards its requests. We chose that over copying what lies only on excluded nodes: it takes
  no disk beyond what is reserved, and it also serves uploads, modules and the reads of a client in an excluded rack.
- Only the oldest anchor counts as readable on partitioned holders. A later one is computed again.

**Tests.** In `crates/simulator/tests/scenarios/partitions.rs`, the scenarios of two racks, of large packets, of the lasting exclusion
and of the new anchor each failed on all six seeds before the change.

**Cost.** 24 KiB a second at most for each failed link. A forwarded value crosses the network twice, and the forwarder holds it briefly
([journal 707](707-forwarded-messages.md)). A value whose every holder can be called by nobody is still out of reach: that takes three faulty machines.

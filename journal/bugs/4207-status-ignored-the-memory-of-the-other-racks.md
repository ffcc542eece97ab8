# 4207. The status ignored the memory of the other racks

Status: current

Area: voters and members

**Who found it.** An outside test of membership, by reading. [3107](3107-status-and-the-loss-of-a-rack.md) left it open.

**How it showed.** The status said that any rack could be lost, although a run would then be paused for memory (P109).

**Cause.** It asked the remaining machines for disk space, and not for memory.

**Fix.** It also asks whether they have what the largest simulation needs at least for one iteration. A run that fits in that sum, and under no plan, is still not foreseen.

**Test.** `racks.rs::no_rack_can_be_lost_if_the_others_lack_the_memory_for_a_run`, of the ledger.

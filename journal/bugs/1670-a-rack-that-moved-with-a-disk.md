# 1670. A rack that moved with a disk, and three checks that were wrong

Status: current

Area: checks and costs

Changes to the protocol gave every seed a new history, and four things failed. One was a fault of the ledger.

**The rack.** Seed 121 found a block with both copies in one rack. We first suspected the planner's groups of replicas, but the two holders were
truly apart. A disk had moved to a machine in another rack, and taken the place of a node that was down. That node stays enrolled under the name of the
machine that the disk left, but it kept its own rack label. A machine has the label of its latest node, so the ledger could place it in the wrong rack,
and count two copies in one rack as apart. The node now takes the label with the name. Formats before 9 have no labels, so their logs replay as before.

| what failed | why | now |
|---|---|---|
| two scenarios of spans waited in vain for a seal | it was no stall. A seal fell between the last two batches, and one batch is below both thresholds | they send a second batch if one is left, and still wait until all are sealed. Sending more after the last commit failed, since their parcels rightly stay |
| a batch's diagnostics on the analysis expired at the oldest commit | the manual says so: its rows go with the commit before. The checker gave a batch the rule for a table | the checker has the manual's rule |
| a paused gateway seemed never to upload | its rows now travel as `StoreCoded` | the scenario stops at either request |

The scenario in which a batch races an iteration had failed in one seed, where one message took the rest of the iteration. It was given a quick network, and then a longer
iteration. It has its original times again, and passes 40 seeds. It still assumes that a batch is quicker than an iteration.

**A seat for an address.** In a fresh seed, 1799414153204094, three drains never ended. A voter had moved to the address of a node that was down and had never voted.
The leader took that node for a voter too, and asked for both, so the voters were never as it had asked and nobody could leave. Ignoring the second request
in that comparison ended the drains, but left the request unmet for ever. Such a node now gets no seat. Only the seed tests this.
The checker made the same mistake: it required that request, and at the end required that every request be met. It now counts the voter at that address once.

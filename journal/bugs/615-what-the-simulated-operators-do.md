# 615. What the simulated operators may still do

Status: current

Area: voters and members

Both simulations had an operator who helped more than the promises allow. Each kind of help was taken away, unless it cannot be avoided.

| help | before | now |
|---|---|---|
| declaring a loss, in the consensus simulation | in a cluster of any size, once any node had moved | for a pair; for three voters only if the bad disk's own node has moved. Every seed with a pair also loses a disk with no operator |
| declaring a loss, in `World::recover` | in a cluster of any size | for a pair |
| emptying another cluster's folder | together with the declarations | only a folder that waits for its own voters, since no node may delete it. The cluster then gets time to heal by itself |
| removing a node whose host has a new disk and address | always | only if no node stays on its machine, which is then down for good |
| giving new seeds | also to a node that was removed or replaced | only if the ledger does not have the node's address |

## What that found

**A pair did not catch up a partner that came back on its former disk,** as after a mistaken `--dir`: the survivor had replaced the
partner meanwhile, and only an empty folder showed a loss. An older folder of the same cluster now does too, under the same conditions.
The test is `the_running_survivor_of_a_pair_replaces_a_partner_that_is_back_on_its_former_disk`.

**A removed node could not find the cluster** once all the nodes that it knew had left. The leader now announces itself to the last 64 departed members too,
unless they drained. That costs one call to each every 10 s. The test is `a_node_is_found_again_though_it_was_removed_and_all_that_it_knew_have_been_replaced`.

## What stays

Both are among the known issues.

**A node at an address that the ledger lacks, whose seeds have all left.** Neither side has an address of the other, and nodes do not broadcast.

**A voter's drain waits while the only machine that could take its vote is down.** If it ended, five enrolled machines would have four voters or fewer, and
the one that is down would have no log. Two lost disks, which five machines must survive, would then stop the cluster or end it.
The two promises conflict, and we keep the one about data. Starting or removing that machine ends the wait.

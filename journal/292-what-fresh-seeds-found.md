# 292. What fresh seeds found after the safety fixes

Status: current

The fixes of [200](200-voter-ids-are-never-reused.md) to [227](227-three-scenarios-on-other-seeds.md) were each
tested alone, on a few hundred seeds. This entry lists what thousands of seeds found once they were together, besides
[290](290-a-recomputed-block-counts-once-it-is-verified.md) and [291](291-the-leader-names-the-process-to-recruit.md).
A seed takes about 2 s of one core: `cargo run --profile soak -p stratus-simulator -- --seeds 1000`.

Rare failures became common when one kind of fault was temporarily made a quarter of all faults. One failure in 1,500
ordinary seeds was 13 in 1,100 with frequent changes of address.

## A simulation that fails while it is recomputed

A failure used to occur only at the next new iteration. A wrong replay can stop a simulation at an earlier one, and two
rules had assumed that every commit can still be computed again.

- **A drain never ended.** A node may leave only when the commit at which each run stands has two other copies, but repair
  copied that commit only if it was the newest. Repair now keeps two copies of a stopped head's commit, and of the newest.
- **A reader waited for ever** for a commit that had lost a block. It now gets the failure, which says what to do.

## Copies beyond the third

A commit that is recomputed while its holders are paused keeps those holders and gains others.

| option | result |
|---|---|
| unlist and release the surplus | a claim that arrives late would list a node for a block that it has released, so claims would need another guard. It also adds a way to lose copies |
| **count the surplus in the reservation** | the disk stays used until the commit expires, and admission knows that |

The ledger keeps the set of checkpoints that were computed again, so admission still visits no idle simulation.

## Full disks and uneven shares

The scenario with room for just two iterations failed on 1 seed of 40. After the disks had filled and the window had shrunk
to one iteration, the leader learned the nodes' speeds and gave the fastest a larger share. Two iterations of that share
did not fit on its disk, and the run restarted for ever. While disks are full, plans now ignore speeds and are not corrected.

## A run that paused and did not say why

The scheduler paused a run before an anchor that was not *open*, but `run` and the status reported the lack of space only
for an anchor that had never *started*. A cancel separates the two. Both now ask whether the anchor is open.

## A node with a new disk and a new address

The ledger cannot tell such a node from a second node on its machine, so the old node stays enrolled until it is removed,
and a voter's drain may wait for it. We kept that, because the other reading would remove a node that is merely down. The
simulated operator now removes the old node, as it does a destroyed machine. The check that a drained node has left now
looks at the node's disk, and no longer at every node that ever ran on its host.

## A fork's first commit

It is the parent's commit, so its cells include a batch that the fork left out, while its `inputs` do not list that batch.
`stratus.reference` starts from those cells and never needs the batch, and a test compares every later digest.

# 541. Three seeds in 20,000: a voter that moved, and a drain that took the last sound copy

Status: current

20,000 fresh seeds ran at 39bc532e. None gave a wrong answer. Three failed a check of progress, and two of those were defects of the system.

## Five voters became four (seed 1798859450995940)

A voter rejoined at a new address, and stopped before the consensus layer had recorded that address. The leader recognised voters that are
down by their configured addresses, so it wanted only four. Two lost disks then left no majority, although five machines were enrolled.

| option | why not |
|---|---|
| keep one member that is down for each configured address that no member has | built first. A removed voter's address is unused too, so any node that was down kept that voter in the membership, and blocked every drain |
| remember which members this leader has asked for | a new leader does not know |
| **the consensus layer reports each voter's machine, and a member that is down on such a machine counts** | chosen |

A review by reading found the flaw in the first option. Both sequences are scenarios in `voters.rs`.

The price is that no drain ends until such a member returns or is removed. A removed voter also stays in the membership while another
node on its machine is down.

## A drain lost the initial state (seed 1798859574428962)

Five machines had flipped bits on two disks, in the same two blocks, and nothing had read those blocks yet. The cluster was then drained down to
exactly those two machines. Each block already had two listed copies, so nothing was copied, and the only sound copy left with the third machine.

Two damaged disks are more than two machines survive, so we could have forbidden the sequence in the injector. But the cluster had a sound copy, and
its own drain discarded it.

| option | why not |
|---|---|
| every node scrubs its disk when a drain begins | every drain of a large cluster would wait for all its disks |
| **the leaving node reads each of its records from a holder that stays, if only two copies are wanted** | chosen |

A holder drops a copy that fails its checksum, and repair then takes it from the leaving node. The read costs as much as moving the node's
data once, which a drain of a larger cluster does anyway. Where three copies stay, two damaged disks leave one.

A block that is stored as a difference can be served from decoded cells in memory, so the read may miss damage to its record. Such a block
can be computed again from its anchor. Anchors, batches and files are stored whole. The reads are serial, and their time was not measured on real disks.

## A node "left with its vote" (seed 1798859450998775)

The checker was wrong. The host's voter had lost its disk long before, and was recorded at another address. The node that left was a new one with no vote.
The check now applies to a voter that has its disk, or is recorded at the node's address. Somebody else reviewed that change.

# 9900. An outside check of reads, rooms and faulty machines

Status: current

After 6dd20dea came reads with no lease, a new record code, checks of machines, a last anchor that is a difference, moves within open iterations, two rooms, and planned stops.
Each had its own tests. A model that wrote none of them used them together while real nodes failed, with a client outside this tree.

## The promises

| source | what was held against the record | result |
|---|---|---|
| the newest commit (P10, P27, P38) | no window, product, description or wait names an older commit than any answer that had ended before it began | kept, also at a leader that was cut off, or woken behind a cut with requests waiting |
| answers (P2, P8, P9, P13, P30) | every digest and every read equals `bench/kernel.py`'s, on the acknowledged batches | kept |
| batches (P17 to P22) | each is listed once with its first acknowledgment, and joins no iteration that was committed before it was sent | kept, also after a `cancel` of a wide window |
| disks (P3, P4, P16, P43, P44, P56) | commits and tags are readable after kills and lost disks, also just after an anchor, a tag or an acknowledgment | kept |
| progress (P25, P28, P29, P32, P33, P51, P52) | commits go on during a fault, copies are made again, and no node ends by itself | kept |
| racks (P79, P110) | a room is destroyed just after an acknowledgment, or as soon as the status allows it. Without a witness, the named command loses nothing | kept |
| faulty machines (P112) | flipped cells, wrong rounding, and a spoilt model with `verify="all"` change no commit | kept |
| doubt (P113) | no sound node is named, and every spoilt commit is in doubt | **broken beside a second model**, and [fixed](bugs/9901-another-model-vouched-for-a-node.md) |

## The method

Five to nine nodes, and once 104, had their own addresses in a network namespace. Packets were dropped with nftables, and links were capped with `tc`.
They shared four cores of an Intel Xeon (Ice Lake) with the client, under a load average of 60 to 120. Small runs had their default handling.

Up to four storms ran at once: a large one, a tiny one, one with `verify="all"`, and one that was cancelled again and again. Batches were plain or compressed Arrow, with shuffled columns of mixed types.
Every node had its own reader. Each run ended with all nodes killed, and more reads. Twins lasted only on links of 20 Mbit/s or less.

Nine other models looked for a false accusation by a sample: ordered totals, periodic axes, rows outside the grid, substeps, random numbers, vectors, shards, a surface, a mesh, subnormals and assignments.
Those were compared with `stratus.reference`.

| build | what was tried | requests | faults | commits | reads compared |
|---|---|---|---|---|---|
| b447e205 | twins, anchors, leaders that are cut off or paused | 12,608 | 27 | 9,210 | 8,277 |
| eca2c9ff | two rooms, `rescue` and `declare-lost` | 4,784 | 17 | 5,107 | 2,878 |
| f863eef8 | moves in open iterations; three racks with full and damaged disks | 6,179 | 25 | 2,353 | 4,101 |
| a draft of 79aefe0a | faulty machines; 104 nodes | 7,963 | 56 | 8,065 | 4,867 |
| 21a8d1de | all of those but three racks, 104 nodes and the commands; planned stops and cancels | 16,246 | 48 | 22,296 | 7,071 |
| all | | 47,780 | 173 | 47,031 | 27,194 |

The small staged cases' requests are estimated. Five runs were spoilt by mistakes in the check's own scripts, and one by an unstable model of its own.

## What else was found

| find | outcome |
|---|---|
| `sim.window` and series gave a doubtful commit with no warning, and a witness could be asked to check a sample | fixed before they were merged. `statistics()` and the cells over HTTP still carry no mark |
| one flipped bit in an older cached state spoils both copies of a later record | the block was computed again each time. The guarantees now say so |
| while one room is down, the status says that the loss of the other "needs `stratus rescue`" | still so. No command would help, since that room has the only copies |
| `sim.derive(product)`, with no name, is refused as a bad iteration | still so. The guide now says that products need names |
| among random centres, a mesh refused a few rows that lay in wide gaps | that is its rule for holes. The guide now says so |
| `stratus rescue` warns of lost work where two rooms lose none | the guide to rooms now says so |

A scientist's script went from a CSV file to maps, and an operator's set up two rooms with a witness and replaced a disk, both from the documents. Nothing stopped them.

## The tests that changed

We read the changes to the tests of 6dd20dea, up to 3ac24991. All but these are as strict as they were.

| test | verdict |
|---|---|
| `wrong_halos.rs::iterations_that_are_divided_anew_are_not_taken_for_wrong` | removed because it no longer failed. [Another change](9601-samples-and-doubt.md) had fixed its case, so it is back as an ordinary test |
| the audit's faults on labelled racks | weaker: those that take two machines at once are left out |
| the planner's `uneven_nodes_become_even_*` | it allows an imbalance of 1.14, where it allowed 1.08, but starts from more uneven nodes |
| `costly_moves.rs`, the machine that returns empty | its hosts are now equal, which is narrower |
| the simulator's check of a refused booking | slightly weaker: any abandonment since the request excuses the refusal |
| the simulator's check of a failure | a doubt is accepted if any simulation had a wrong result. That follows the design, and a false accusation still fails |
| `leases.rs`, the read at a node that was cut off | it reads 4 s earlier, and needs the lease for 4 s longer after that. As strict |

## What was not checked

- Power cuts, old disks, the archive, quotas, tokens, upgrades and member files.
- Real networks, delays on a link, and sizes at which memory or disk is short. So neither the memory limit nor any time was judged.
- Which code each record had. That an anchor was a difference follows from its twins, and was not observed.
- Damaged Arrow tables, flips in halos or rows, and a flip in an iteration that has an assignment.
- The wheel, and whether the planted bugs are still caught.

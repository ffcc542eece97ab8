# 8501. Sixteen shares on small disks

Status: the stall is explained and refused. The target is missed. [9403](9403-two-and-sixteen-shares.md) has a later run

**Problem.** With 16 shares on each of twelve machines with 24 GB of disk, a run passed iteration 40 and never reached 50.

**Cause.** Twelve local nodes with two shares and `--disk 225MB` show it: the run stands at iteration 49. Its first anchor did not fit, so it paused, and nothing would ever make room.
The check at a run's start counted anchors, and not the batches that are kept beside them. It now counts both, and the same run is refused at once, with the gigabytes that it needs.

## The roofline

A machine's part of the state is 1.29 GB, so its default budget of 19 GB is 14.9 states. Anchors are stored raw.

| states | the default retention | no retention |
|---|---|---|
| anchors, three copies each | 9, and 12 while one replaces another | 3, and 6 |
| batches | 3.3 | 1.1 to 2.2 |
| reserved for the run, and for a replay | 8 | 4 |

So the default retention cannot fit, whatever the rules. It needs about 37 GB of free disk, or anchors that compress.

## With no retention

The leader held room for two anchors that such a simulation never keeps, and so allowed no chain: every record was whole. It now holds room for those that the retention keeps.
On tight disks, a chain of two raw blocks goes before a wider window. By the sizes in [157](157-the-start-of-a-chain.md), that flushes about 3.3 bytes a cell in place of 16.

**The question for separate machines.** Do twelve such machines then run a forecast day?

**They did not, in one run** on AMD EPYC (family 25), before the new record. Ingest took 17 s, and iteration 25 was committed after 123 s, when the run was stopped. Chains of two blocks held throughout.
No disk filled. But seven times a node was declared slow, and only one had been slowed. Each takeover ended twins, from 934 of 1,078 blocks to 284, and sent their records over the links, which probably made the next node slow. Memory was nearly full, at 24.6 GB.
Scaled down on an overloaded host, with readers, some disks filled both with chains and without, and neither day ended in 200 s.

## Lent space is not counted twice

A new chain lends its unfilled space to the window ([1870](1870-relief-within-a-cycle.md)). The open iterations belong to that chain, so the most that is ever stored is the same, with or without a lease on the chain before.
One case was wrong. When chains shrank from 50 iterations to 25, the leader took iteration 25 for a chain's start although it had been written as a difference. It now lends only from a start that it has seen.

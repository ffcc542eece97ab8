# 1781. Where shares are thin, each node runs one block

Status: current

All runs: 250 nodes and one share on 8 cores, which is a quarter of the thousand-node job, as `--scenario forecast-day` with 10 readers.
The machine's other 24 cores were overloaded, and more so as the day went on. Every answer was checked in windows.

**Problem.** Steps were a tenth of a cycle's processor time, and no function stood out in the rest ([281](281-a-thousand-nodes-with-fewer-plans.md), [1560](1560-the-protocols-own-cost.md)).

## What a node must cost in an iteration

| part | count | processor time |
|---|---|---|
| the step: 20,000 cells and 3,000 observations | 1 | 0.9 ms |
| halos, at about 25 µs a message with warm caches | 20 out and 20 in | 1.0 ms |
| their 500 kB, encrypted and copied | | 0.3 ms |
| a copy each way, a shared flush, a report and an entry | | 0.3 ms |

That is an estimate of 2.5 ms, and a node took 16 to 18 ms.

**The wrong guess**, in two earlier entries, was that the messages had to become cheaper. Their number came from the plan. The planner balanced
the steps to within a sixth, and for that it cut three or four blocks for each node, and spread the storm over half of the nodes in very small blocks.
Each block has its own boxes, futures, record and copy. The planner was trading a tenth of the cost against the other nine.

## The design

From 64 nodes on, if a share weighs under 16 ms, `planner/src/thin.rs` splits the heaviest block until there is one for each node.
A cell weighs 100 ns more than its step, for its bytes. The busiest node then has five times the mean arithmetic, which is still only 4 ms.

| | cycles, s | processor seconds | the slowest 1% of reads, s |
|---|---|---|---|
| before | 27.9, 26.1 | 223, 203 | 3.7 |
| one block, a few minutes later | 11.6, 8.7 | 88, 66 | 1.06 |
| with its own placement of copies, at a load average of 150 | 15.1, 14.4, 15.3 | 105, 103, 107 | 1.07 |
| the same, at 200 | 10.6, 28.4 | 63, 151 | 3.1 |

Only the first two rows can be compared. A node now takes 5 to 7 ms.

With 1,000 nodes and 40 readers on a quiet machine of 32 cores, one run of each:

| | cycles, s | processor seconds | the slowest 1% of reads, s |
|---|---|---|---|
| bce1a305 | 40.7, 30.3, 31.8 | 870 to 1,130 | 6.4 |
| 1347e022 | 16.5, 17.5, 17.6 | 500 | 2.2 |

**Both targets are missed:** the slowest cycles' ratio is 0.43 against 0.4, and the later cycles' is 0.56. Reads should take under 1 s.
A node takes 10 ms there, so something still grows with the cluster. That commit has the quicker search described next.

**The 28.4 s are only partly explained.** Every kind of thread took about twice as long for the same plan, which points to the machine. But 8% of the protocol's time
had gone to finding members by id, which became a binary search once the first had departed. It now searches as many places as members have departed. That gain was not timed.

**The general placement of copies did not suit.** Losing one node of 400 moved 31 shares of copies, because every copy is too large for any gap.
Thin plans keep each block's ranks and fill the gaps, which moves fewer than 8.

**Not timed alone:** a node now rests for at most 25 ms between batches of events, where 1,000 nodes rested for 80 ms. The runs above rest for 20 ms.

## What is left

- The first iteration takes 2.4 s, probably for 25 new connections a node.
- Half of the messages are still requests. A standing request for a run's halos would remove them.
- A read connects to each holder of its window. In the storm those are many.

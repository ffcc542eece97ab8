# 9401. What grows with the plan, on 200 machines

Status: current. It continues [8502](8502-the-leader-of-200-machines.md).

**Problem.** On 200 machines a plan has 9,400 blocks, and an iteration should take under 0.1 s. No such cluster had been run.

## A calm leader keeps up

200 nodes ran a stencil on 8,192 tiny blocks, which a line in `max_block_bytes` forced, on one quiet machine of 32 AMD cores. They made 15.2, 15.6 and 13.1 commits a second,
limited by the machine's cores. The leader's thread took 33 to 35 ms a commit, so it was half idle. No function had over a tenth of that.

## A leader whose plan changes did not

The storm on 100 nodes with 8,200 blocks overloaded four cores of an Ice Lake Xeon, so that nodes were often late and plans changed. Half of the leader's thread then went to one thing.

| work | when | ms |
|---|---|---|
| the memory that the run needs on each node, nearly all of it for finding the halos | twice for each plan, and once for each change of health | 23, with no twins |
| the blocks that each step has read, to check their digests | each commit that follows a move or a takeover | 20 or more |

With a relief every half second (journal 9200), the first would stop the thread twice in that time, and the second would add more than half to the cost of most commits.
Both search the tree for the same parts of the same blocks, which no move changes. They are now found once for each division of the grid (`coordinator/halo_map.rs`).

A relief also copied the plan for each open iteration and each move, on every node. It now copies each different plan about once. That gain was not timed.

## The window

Six iterations last 2.5 s on 50 machines, and 0.6 s on 200. We ran the model of 9200 with 63 machines of two shares each, six draws of their speeds, and a lost machine. These are modelled times, without ingest.

| open iterations | mean, s | the worst draw, s |
|---|---|---|
| 6 | 9.83 | 14.0 |
| **12** | 9.40 | 12.3 |
| 18 | 9.40 | 12.1 |

So a run on 64 nodes or more opens twelve, if memory and disks allow. On twelve machines it would gain nothing: every node is every other's neighbour, and they waited for commits for under 2% of a cycle.

## What we expected to find, and did not

- **Planning on the path.** In ten cycles on 12 and 50 machines, the first step had ended 0.1 to 0.2 s after the last acknowledgment. No run waited for a plan.
- **Fixed times in a short iteration.** With two shares on each of twelve Zen 4 machines, an iteration took 0.13 s. One machine, which lost 31 to 47% of its time to its host, had steps waiting on all its threads throughout, and the others waited for its halos.
- **Merging receipts by range** was not built, for the reasons in 8502. Adding and checking receipts is about a quarter of the calm leader's time.

# 1870. Relief within a cycle

Status: current

**Problem.** In the second run of [1861](1861-fifty-machines-again.md), the mean node had steps due for 0.24 s of each iteration, and an iteration took 0.30 to 0.35 s.
The same three or four nodes were 25 to 60% above the mean for a whole cycle. No correction was made in five cycles, since none would have repaid its moves.
Those nodes had also used up the window, so nothing was left of it to hide a takeover.

**The questions for separate machines,** each written before its runs. One box has no machines of different speeds, and on twelve the lost node is too large a part.

1. On 25: does moving a few dense blocks each second take that wait away, and does the window then hide a takeover?
2. On 50, where most runs have a starved machine: does the relief hold, and do 16 partners or blocks of 8 MiB shorten the takeover?
3. On 50: with twins given up too, and ingest that avoids slow machines, is any tail left?

## Options

| option | verdict |
|---|---|
| divide the grid again | it moves thousands of blocks, and stopped commits for 3 s where it happened |
| a late twin receives its records for the rest of the cycle | estimated: 1.2 s gained, and 0.7 s lost when the anchor crosses that node's link |
| **move dense blocks** | one has 5% of a node's work in 25 MB. A calm block has 0.6% in 40 MB |
| write the anchor as a difference, and whole afterwards | worth about 1 s, but an anchor would depend on a chain meanwhile. Not built |

## The rules

- Every second, the leader estimates when each node would end the cycle, from its recent pace and its unfinished work. It gives dense blocks of the last to the first.
- A node that is still 15% late leaves some twinned blocks to their other holder. No byte crosses its own link for that.
- A moved block's rows come from all holders. At first they came from the old runner, which is the slow machine, and one commit waited 2.9 s for them.
- A new chain lends its disk space to the window. A cycle used to begin with 2, 2 and 3 open iterations, because the anchor's records had been large.
- A plan is kept through further losses, and a few nodes that return wait for the next cycle. In run F, one node was late for half a second, and caused two new divisions.
- A node that computes for over half of the time is not blamed for a busy disk or link. In run G, nine such nodes were declared late, and each was back within 3 s.
- With twins a node has 12 partners in place of 8. In the planner's test, the most that one sends after a loss is then 0.3 shares in four cycles of five, and 0.41 in the other.

## Runs

All are forecast days with 8 shares a machine, and their sampled iterations were right. A to D ran one after another on the same machines, and so did E and F.

| run | machines | build | cycles, s |
|---|---|---|---|
| A | 25 | dense blocks move, with rows from the old runner; 16 partners | 18.2, 17.7, 25.5 |
| B | 25 | A, with up to nine open iterations | 29.0, 21.5, 20.3 |
| C | 25 | before any of this | 20.5, 17.4, 18.3 |
| D | 25 | A, with blocks of 8 MiB | 18.4, 19.5, 17.5 |
| E | 50 | A, with rows from all holders and the wider first window | 23.1, 18.6, 21.9, 20.1, 19.2 |
| F | 50 | E, with blocks of 8 MiB | 26.6, 19.5, 20.1, 20.0 |
| G | 50, some or all without AVX-512 | 7336cb7f | 35.5, 35.2, 30.7, 31.1, 33.5 |

**Where no machine is disturbed, the relief gains nothing:** C is as fast as A, and sends a sixth fewer bytes. Its gain is in the tail. At full size, a cycle less its ingest took
16.2 to 20.9 s in 1861, and 13.6 to 17.9 s in E. Those were other machines, and the rules were not timed apart.

Nine open iterations took 6 GB more on each node, and the fresh pages cost more than the slack gained. Blocks of 8 MiB saved 4% of the steps' time, took 2 GB more, and shortened no cycle.
We had blamed large blocks for the slow takeovers of 1861, wrongly. In G, steps took 120 to 138 processor seconds on each node, against 71 to 77 in E.

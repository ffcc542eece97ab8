# 10402. Keeping a restarting node's place was tried, and not taken

Status: undecided. It continues [9701](9701-a-planned-stop-waits-for-the-end-of-the-cycle.md), whose target of 1.25 calm cycles is still not shown.

**What the logs show.** 9701 guessed that blocks move twice, and they do. A node is back 0.25 to 0.3 s after it has stopped, but the next cycle's plan is made after 0.13 to 0.16 s, without it.
The first six iterations open under that plan. A second plan, with the node, follows within 0.2 s. Each changed the ranks of 71 to 89% of the blocks, against 38% for an undisturbed cycle's plan.

**Three rules were built,** and ran `bench.disturbances restarts` with six nodes and 1.5 shares, on seven cores of a Zen 5, with the nodes' folders in memory. Other programs kept its load average between 70 and 120.

| rule | calm cycle, s | slowest over calm | the first commit's mean delay, s |
|---|---|---|---|
| as it is | 3.1 | 1.70 | 0.34 |
| as it is, again | 6.2 | 1.30 | 0.30 |
| the plan keeps the node's place | 3.2 | 1.72 | 0.24 |
| that, again | 5.7 | 1.31 | 0.30 |
| that, and the cycle's first iteration waits for the node | 2.6 | 1.72 | 0.24 |
| the same, again | 4.6 | 1.21 | 1.06 |
| the node stays out until the next cycle | 5.0 | 1.32 | 0.27 |

**These runs decide nothing:** the calm cycle itself varied by a factor of 2.4. No quiet machine was free in time, so no rule was taken.

One thing held under every rule. The first commit came at least 0.24 s late, which is a tenth of a quiet cycle, even with a single plan. So the second plan is not the whole cost.
We suspect the decoding of the node's blocks, which no other node has in memory. If so, a stopping node should have its successors compute the last iterations as twins. Measure that on a quiet machine first.

# 1402. Fine cuts can gain nothing

Area: checks and costs

**Problem.** `test_a_fold_equals_the_reference_through_splits_and_kills[mixed]` once left a block whole that had most of the work. The
machine was overloaded, and the bits were right.

**Proven.** Three runs on real nodes each ended with one or two restarted nodes at the lowest speed, 0.05. Under heavy load there were up
to four. So the planner alone was given the test's grid and crowds, with slow and absent nodes in many combinations, 1 to 10 threads,
and observations at 1, 10 and 50 times their modelled cost. It kept the old plan in 271 of 7,344 cases.

It made only one candidate, in which no block has over 0.28 of a share. Small blocks repeat the observations near their borders. In
one case the old plan's busiest node had 17.2 ms and the others at most 7.6 ms, and the candidate gave four nodes 15 to 18 ms.
So it was rightly rejected, but nothing between the two was tried.

| second candidate | result |
|---|---|
| no limit on a block's work, in splits or in merges | splits the block, but could also merge hot blocks that threads and takeovers need |
| no splits except to fit a node | about 20 shards of a block that space can divide |
| **split only blocks that have more than a node's share** | 9 of 7,344 cases are left, all with at most one fast node |

The second candidate is made only if the first was rejected, and some block without shards has more than a node's share.

**Only likely.** The failure was not reproduced on real nodes. Its block was 6 by 15 by 9, as in just 3 of the 271 cases. A plan is also
made without a key sample that takes over 1.5 s, which would look the same. Six clusters on one core showed no planning time above 0.1 s,
but none reached the last cycle in the time allowed. The mean of [1412](1412-two-false-signs-of-slowness.md) only decides whether measured costs are used,
and the fault appears with and without those.

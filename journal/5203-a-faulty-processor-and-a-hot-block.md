# 5203. A block that is computed once, and one that stays whole

Status: current

Somebody who did not write [4301](4301-limits-of-redundancy-and-of-timeouts.md) judged K15 again, and staged K50. Neither breaks a promise.

## A faulty processor (K15)

| question | finding |
|---|---|
| Does P9 cover it? | No. The guarantees assume that "processors and memory compute correctly", and the faults that they list are kills, pauses, cuts and disks |
| Was that assumption added after a failure? | No. It is in their first version, 1e2688f0, before the simulator had a faulty processor and a week before twins |
| Does P15? | Only for a block that is computed again. The guarantees say that twins are chosen for speed, and must not be relied on to find a faulty machine |
| Could a rule notice it? | Not with one result. A node that flips a bit sends the same messages as a sound one whose model gives that bit. Every commit would have to wait for a second computation, against P96 |

It does happen: in 2 of 200 seeds, a wrong step was its block's only result and was committed. So the README now has this among its limits, and it is no longer listed as a bug.
What is promised is checked: no commit may be wrong while one of its two holders has another result ([5204](5204-a-second-review-of-faults-and-checks.md)).

## A false quarantine, and a hot block (K50)

`a_silent_node_is_not_marked_up_by_a_rising_timeout` stages the first, and the node is marked once.

The 7,344 cases of [1402](bugs/1402-fine-cuts-can-gain-nothing.md) were not kept. So 4,608 were made on the same grid: every set of slow nodes among five, up to two absent, 1 to 10 threads, three earlier plans and four weights.
In 36 the hot block stayed whole, always on a fast node. These are the planner's estimates for the busiest node, with one thread:

| fast nodes | cases | the block is whole | its best split |
|---|---|---|---|
| one | 16 | 1.6, 1.9, 38 and 187 ms | 2.0, 2.9, 56 and 277 ms |
| two | 12 | 2.0 ms | 1.7 to 2.2 ms |
| three | 8 | 8.2 ms | 7.8 ms |

A split would lose time, or gain under half a millisecond and give some node more to flush. Only the small blocks stay whole beside a second fast node, which 1402 had not seen.
`a_block_with_nearly_all_the_work_stays_whole_only_on_the_only_fast_node` requires that of a heavy block, for every set of slow nodes.

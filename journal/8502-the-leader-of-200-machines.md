# 8502. The leader of 200 machines

Status: current

**Problem.** On 200 machines a plan has 9,400 blocks and an iteration should take 50 ms, so the leader gets 300,000 receipts a second on one thread.

We ran 200 nodes on four cores of a busy Ice Lake Xeon, with a stencil on 8,192 tiny blocks. A line in `max_block_bytes` forced that size, and thin plans were turned off.
The leader's thread took 65 ms a commit, with cold caches. Some of that is periodic work, which would not grow with the rate.

| where | share of the thread |
|---|---|
| adding receipts to two B-trees | 9% |
| looking up members | 8% |
| three passes over the blocks, for a commit | 7% |
| whether holders may commit, and whether each open placement is workable | 8% |
| decoding reports | 4% |
| the holders of checkpoints, for recovery and repair | 4% |

## What changed

- All that is known of a block is in one slot of a hash table. A commit makes two passes, and equal digests of inputs are checked once.
- A member is found at its id's position, where none before it has departed.
- Equal placements are checked once, and costs are summed by position.
- From 100 nodes on the leader has no blocks, however many threads it has.

With the first three changes, the thread took 56 ms a commit against 92, in one run each on the same busy cores. Those runs made 1.2 commits a second, so much of that is periodic work.
Whether one leader keeps up with 20 commits a second is not shown. An attempt on quiet machines failed, because 200 nodes did not start within its time limit.

**Not built: one receipt for a range.** The leader needs each block's digest to name a block in a dispute, to list a commit that was placed twice, and to check a step's inputs.
A range has only two or three blocks with the same two holders, so it would save little without a second protocol for those cases.

## The window

On 50 machines a disk that stalled for 2 to 4 s stopped everyone after six iterations. A wider window at all times took 6 GB more and gained nothing ([1870](1870-relief-within-a-cycle.md)), and it delays every new plan.
So the window grows only by the iterations that every runner has computed and that wait for a flush, up to twelve, and within half of the spare memory. A slow processor does not widen it.
A scenario shows both. It has not been timed on separate machines.

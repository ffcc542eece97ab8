# 9601. A self-test, samples, and commits in doubt

Status: current, but [12100](12100-a-sample-never-clears.md) replaces its passes. [9600](9600-checksums-that-follow-a-step.md) covers memory, and this covers processors.

**Problem.** A node that rounded upwards had its blocks committed, and nobody was named. Twins find such a node, but the dense blocks have none, and
nodes on fast links have none at all. And when a reader's replay found an old wrong commit, it stopped the live forecast.

**The bound.** Finding every error takes a second computation of everything. Within 5% only a sample can be repeated, so the default can only find faults that last.

## What is done

- **A self-test** runs before and after every job: the rounding mode, and eight lanes of known arithmetic. A step that fails it is void, so nothing is in doubt.
- **A sample.** In every tenth iteration, a node halves its last block that has no twin until the inputs are about 256 KB, and sends those to another machine.
  The receipt waits for the answer. If the digests differ, the node checks its own memory, and then asks a third machine. Only two equal results convict, and the checker may be the one who is convicted.
- **Doubt.** A pass vouches for all of a node's earlier steps, and so does a twin's equal result for its last step. For each node the ledger keeps the first commit since then
  that rests on its word alone. Every anchor is a multiple of ten, so the commit before that can still be forked.
- **`verify="all"`** has both holders compute every block. It never falls back to a record, and uses no shards.

## What was rejected

| | why |
|---|---|
| repeating a whole block | its state and rows are tens of megabytes on a link that is already the limit, and the checker would be late for its own steps |
| checking after the commit | the inputs are overwritten by then, so they would have to be kept or decoded |
| a known-answer test alone | it passes if a model's compiled code is damaged, which is how the tests stage a faulty machine |
| rolling the commits back | readers have seen them, and a commit never changes |
| letting a restart clear the fault, as before | a service manager restarts a node by itself |

## The false alarm of 8101

When open iterations are placed again with other blocks, a record that is reused has read the *old* blocks of the iteration before it. The leader summed the new ones.
Digests add, so it now also accepts the sum over an earlier plan's blocks, where the commit confirms each of them: an old block is a union of committed ones, or it and its siblings add up to one.
If a lost node's block was read and then merged, nothing can confirm it, and the iterations are rightly computed again. A new leader knows no earlier plan, and does the same. Neither accuses or stops anything.
The alarm was not reproduced, so this follows from the code alone, and no scenario stages it.

## Cost

On a busy Ice Lake, with four nodes and the storm at one share, the self-test takes 0.04% of the nodes' processor time. A sample is at most an eighth of one step,
and there were 24 in 3,335 steps, so samples take under 0.1%. With twins everywhere there are none.

`verify="all"` took 13.2 and 12.2 processor seconds for 20 iterations, in turn with 7.4 and 8.4 for the default without twins. That is 1.6 times, since a twin's record
is neither sent nor received. Where most cells have twins already, it adds only the dense blocks, but those can no longer be divided into shards.

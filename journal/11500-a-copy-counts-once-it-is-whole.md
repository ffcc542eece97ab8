# 11500. A copy replaces another only once it is whole

**The problem.** The ledger counted holders, and did not know how they had stored a block. A record that is a difference is lost with any of the up to 49 records before it.
So an anchor could expire in favour of one that two flipped bits, in other records, would destroy ([bug 11500](bugs/11500-an-anchor-expired-before-its-successor-was-whole.md)).

| option | what it costs | verdict |
|---|---|---|
| Write every anchor whole at once | The end of every cycle waits for whole blocks on the links and disks, which [8102](8102-an-anchor-after-the-commit.md) removed. Tags and forks name commits that are already written, so it does not cover them | not built |
| Answer a tag or a fork only once it is whole | Only the end of a chain can be rewritten, so in a running simulation the call would wait for up to 50 iterations | not built |
| Every holder reports every anchor | One proposal from each node for each anchor, although an anchor in the middle of a run is whole from the start | not built |
| Receipts say whether they are for differences, and only then do the holders report | One byte in each receipt and commit. One proposal from each holder for a run's last anchor, a tag or a fork | **chosen** |

**The rule.** A checkpoint knows which holders may have differences. A commit with any difference marks all of them, without listing them. A claim marks or clears its own node.
`Ledger::stands_alone` counts only the others, and expiry, the start of a lease's span and a head's wait for room ask that. A fourth copy is given up only for whole ones.

**A holder that never rewrites.** Its disk may fail in that second. It would then hold up the expiry until the disks were full. So repair does not count a difference on a node that is not up, and makes a whole copy elsewhere.
A rewrite that fails now counts as a failed write, which it did not, since an idle node has no other write that would show the fault.

**Wrong guesses.**

- The first version took late holders out of the list that drains read too. A slow node that drained would then have left with the last copy. That was found by reading, before it ran.
- It asked whether a node was a holder of a file's first page, in place of the whole file. A node with some of the pages then never copied the rest, and 2 of 52 seeds showed that.
- The reports had a task of their own, with a timer. Repair's loop already wakes for every change that matters, so they are now a part of it.

- At first the rewrite waited for its usual turn, once a second. A test that read an expired commit just after a run then found it still there. A rewrite that holds up an expiry now begins at once.

**The cost.** The earlier anchor stays until the rewrite and one more entry of the log are done. On three machines or more it waited for the third copy already.

On the main job, all the fixes of storage format 12 cost nothing that shows. The slowest cycle of a forecast day, at the stand-in's size on 16 nodes and 32 cores, took 4.25 s (4.12 to 4.60, three runs), and 4.51 s (4.24 to 4.55) on 0.3.0.

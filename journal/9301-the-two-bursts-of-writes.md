# 9301. Why disks stall, and the last anchor as a difference everywhere

Status: current. It extends [8102](8102-an-anchor-after-the-commit.md).

**Problem.** Each machine writes about 1 GB at once in a cycle's first iteration, and again in its last, which is an anchor.
Disks then stalled for 1 to 16 s. In two days on 50 machines, most stalls came while a store was at the largest size that it had ever had.

## Why they stall

The question for separate machines: is it the growing file, the flushes, or the bytes? Ten virtual machines of family 25 each wrote 1 GB/s for 12 s, in three ways in turn.
They wrote as the store does: 4 MiB at a time with direct I/O, and a flush after 32 MiB.

| pattern | machines with a group over 100 ms | the slowest group, ms | GB written, of 12 |
|---|---|---|---|
| appending | 6 | 557 | 8.4 to 12 |
| filling space that was allocated beforehand | 5 | 769 | 10.4 to 12 |
| overwriting the same 1 GB | 0 | 89 | 11.9 to 12 |

A typical group took 9 to 29 ms, and its flush under 1 ms. The slow ones came after 10 s, and were slow in their writes, not in their flush.
That is how a host behaves whose own cache takes the writes, until it has too many dirty pages. We cannot see the host, so this is an inference.
**Neither allocating ahead nor another size of flush would help.** Only fewer new pages do, or writing them when nothing waits. The store is unchanged.

## The first iteration

Its records are new information: 8.6 bytes for a calm cell, of which a cell's neighbours predict half a bit in each value ([157](157-the-start-of-a-chain.md)).
Both holders must flush them before the commit. We found no way to shrink or spread them.

## The anchor

A run's last anchor was already committed as a difference where its record crossed a slow link. Now twinned blocks do the same, which are nine in ten.
Both holders have the cells in memory, and rewrite one block at a time after the commit. Where links are fast, half of the holders would have to decode a chain, so the anchor stays whole.

Twelve machines of family 25 with 96 shares ran cycles of six iterations that ended at an anchor, in the order of the columns. They checked no answer.

| | whole | difference | difference | whole |
|---|---|---|---|---|
| the median node's last iteration, s | 0.38 | 0.29 | 0.25 | 0.31 |
| the last node's, s | 0.36 | 0.00 | 0.04 | 0.09 |
| MB that a node flushed before the commit | 2,220 | 1,450 | 1,410 | 2,150 |

No disk stalled in those cycles, so the gain was only 0.1 to 0.2 s. The 740 MB are still written, but no commit waits for them.

Two things were needed beside it:

- **A rewrite kept no cells.** It dropped the cached state with the old record, so the next cycle and every reader decoded the anchor again. That was so for tags too. The cells now stay.
- **A run that goes on at once** would have written the next iteration whole as well, and decoded the chain later. A step now first rewrites its own block's anchor, from memory.

## The oldest iteration first: built, and not kept

On 50 machines, several of the last nodes of the first iteration had busy disks, and flushed 300 to 830 MB as one group. That iteration's last records waited there with those of three more.
We gave the writer only 128 MiB at a time, in groups of 64, and let the other writes wait in the order of their iterations. Twelve machines of family 25 ran it in turn, as above.

| after the last acknowledgment, s | one group | the oldest first |
|---|---|---|
| the last node has flushed the first iteration | 1.1, 2.2, 2.2, 1.6, 1.8 | 1.1, 2.5, 1.8, 6.5 |
| it has flushed the sixth | 2.9, 3.2, 3.1, 3.3, 2.9 | 2.7, 3.1, 2.9, 7.9 |

That shows no gain, and we did not find the cause of the 6.5 s. These disks were never more than 330 MB behind, so the case that it was built for did not arise.

## A chain that stayed for two cycles

In a later day on 50 machines, the second and the fifth cycle began with 4 GB more on each disk. We suspected the rewrites. But before the third and the fourth, the median node held 4.9 and 7.3 GB,
against 4.9 and 7.0 with whole anchors. And the extra chains went on all nodes in the same tenth of a second, so the ledger had kept them.

The likely cause is the benchmark's own check, which made 40 reads of two commits in turn. A read that comes 5 s after its lease renews it, and a renewal cannot be released for two minutes.
The check now reads its windows at once. That has not been run on 50 machines. Any slow reader of a commit in mid-cycle costs the same, until reads renew a lease under their reader's number. They now do ([10500](10500-a-read-renews-under-its-readers-number.md)).

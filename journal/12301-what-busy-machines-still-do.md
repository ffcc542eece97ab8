# 12301. What busy machines still do

Status: current. It continues [12300](12300-a-chain-keeps-its-space.md), and changes the touched memory of [9402](9402-where-a-nodes-memory-goes.md).

**Problem.** A calm cycle on fifty machines keeps them busy for 20 s, against 10 s for its arithmetic and second copies. Which of the rest can go?

## Where the time goes

`perf` on `--nodes 3 --shares 12 --link-mb-s 50`, with three states, in the iterations of a second cycle, on a busy Zen 5. Twins had 96% of the cells.

| part of the step threads | % |
|---|---|
| folds | 37 |
| triggers | 18 |
| assembled formulas, and clearing totals | 15 |
| coding | 10 |
| checksums of cells and rows | 6.5 |
| copies and clearing | 3 |
| digest | 2.5 |
| the test for finite values | 1 |
| all else | 7 |

Three nodes have few halos. On the fifty machines, jobs other than steps took 9 s of a node in the iterations of a calm cycle, beside 118 s of steps.
A regression over the nodes gave nearly all of it to the size of their cached halos, though its correlation is only 0.46.

## What changed

**Touched memory.** On the fifty machines a node had touched 6.7 GB when its first cycle began. It had 10.8 GB seven seconds into the iterations, and a fresh GB cost 2 processor s.
A node among other machines now touches 17 states of its share in place of 10, which is 11 GB there. The bound is still half of its unused memory. Nodes on one machine touch what they did.
One machine cannot time this: its benchmark keeps the cores busy until the cycle begins, and the touching waits for idle ones.

**The three newest states.** A step overwrites the first of its states 3 to 5 that nobody needs, and codes against that one. A runner far ahead of the commits has none, and read the fifth all the same. It now reads the third.
Three nodes never get so far ahead, and flushed the same bytes. The table of trials has the gain for such a record.
On fifty machines it shows no gain either: 380, 389 and 394 GB against 381, 385 and 394, in a run that also moved more copies.

## One coding for a runner and its twin: built, and not kept

Both ask for the same boxes of halo, and the sender cuts and codes them twice. In the commit "transfer: code a box of halo once for a runner and its twin" it keeps the newest coded box until a second node has asked.

| cells of halo that a node is sent in an iteration | million |
|---|---|
| the planner's plan for the full job on fifty machines, with blocks of 4 MiB and no twins | 1.07 |
| the same with twins | 3.23 |
| those that are not a repeat of a box for another node | 2.42 |

So a quarter of the coding is spared there, by count, which is 1% of a node's time. Eight nodes with 12 shares spared 12% of 405 million cells.
On fifty Zen 3 machines, a node's other jobs took 14.7, 14.7 and 13.8 s with it, and 15.5, 13.2 and 13.9 without. That is no gain. Two scenarios of relief also failed on one seed each, and we did not find out why.

## The stand-in

One cycle on the same eight busy cores, three times in turn, with all that was kept of this entry and of [12300](12300-a-chain-keeps-its-space.md). Every answer was right. 1,000 nodes were not run.

| processor s | before | after |
|---|---|---|
| 8 nodes | 36.8, 39.3, 35.6 | 38.8, 40.0, 36.5 |
| 16 nodes | 50.2, 48.7, 49.5 | 47.1, 50.9, 49.6 |

Eight nodes took 3% more, but so did their triggers, whose code is the same. Both builds flushed 4.7 GB, since those disks already had three states.

## Trials on one block

`cargo run --release -p stratus-codec --example steps -- iterations=26 first=10`. Eight variants ran at once on eight cores of that Zen 5, 15 or 20 times. These are medians for a calm cell.
The whole step's standard error is 0.2 to 0.5 ns, so only the coding's column is of use for small differences. The two groups ran at different times.

| the record | step, ns | coding, ns | bytes |
|---|---|---|---|
| states 1, 2 and 3, over the third | 9.2 | 1.86 | 1.38 |
| 1, 2 and 5, over the fifth | 9.2 | 1.95 | 1.48 |
| 1, 2 and 5, in fresh memory (`oldest=5 kept=7`): a runner before | 9.7 | 2.32 | 1.48 |
| **1, 2 and 3, in fresh memory** (`kept=7`) | 9.4 | 2.16 | 1.38 |
| the same, with streaming stores | 9.8 | 2.53 | 1.38 |
| the same, and the fold prefetches that memory | 9.7 | 1.96 | 1.38 |
| | | | |
| three states, sieve | 9.1 | 1.82 | 1.38 |
| four states, sieve | 9.6 | 2.34 | 1.29 |
| five states, sieve | 9.9 | 2.54 | 1.19 |
| three states, Golomb | 9.7 | 2.54 | 1.31 |
| five states, Golomb | 10.4 | 3.13 | 1.06 |

The streaming stores and the prefetch are in the commit "codec: try streaming stores and prefetches for a state in fresh memory". The prefetch only moves the wait into the fold.
The codings between three and five states trade time for bytes at about the same rate, so none of them is a bargain.

## Wrong guesses

- **That the fifth state explained why three states flush a quarter more,** as [10100](10100-a-chain-spends-its-space.md) had suspected. A calm record is simply 30% larger.
- **That the sparse fold waits for its prefetches.** With a block that fits the cache it took 2.4 ns a cell, against 2.7.

## What stands in the way

- **Seven tenths of a step are arithmetic,** and no other part has over a tenth. Merging the passes over a new tile would save about 0.1 ns a cell ([10200](10200-checks-that-stay-in-the-cache.md)).
- **Halos are whole boxes.** Calm triggers read about a fifth of their cells, by count, and the same ones throughout a cycle. Sending only those could save up to 7 s of a node and 12 GB on the links.
  The kernel would have to say which cells a model reads, and the checks would have to follow. It was not built.
- **Twins lie in twelve places.** With four partners in place of twelve, a node is sent 2.91 million cells, and with two, 2.54. Fewer partners make a takeover slower.
- **Ingest** is bound by the clients' links ([9300](9300-what-the-last-client-waits-for.md)). Its jobs take a node 3.5 s, on eight cores that are two thirds idle. It is unchanged.
- **The first iteration's records** are new information ([9301](9301-the-two-bursts-of-writes.md)). They are as large as before, and bundles code them in half the time.

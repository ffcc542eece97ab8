# 1700. A shorter step, and why it cannot be halved

Status: current. It continues [1520](1520-the-order-of-a-step.md) and [1521](1521-the-assembled-aggregate.md).

**Problem.** At full size a node spent 100 processor seconds of each cycle in steps ([1692](1692-fifty-machines-of-eight-cores.md)), and the aim was 50.
The kernel's share of that fell by 17 to 21% in the calm and 11% in the storm. The aim was missed, and so was the prototype's time.

## Where a node's step time goes

The question for a cluster: a calm cell's fold and aggregate take 5 to 7 ns on one box, but the node's counter said 11 on separate
machines. Is that instructions, memory or page faults? Three machines of 8 cores ran 24 shares with twins under `perf`, at 97951027.
These are two nodes' processor seconds on their step threads, in the second cycle.

| part | node 0 | node 2 |
|---|---|---|
| fresh pages, which the counter calls `aggregate` | 17.7 | 19.3 |
| encoding | 16.8 | 17.1 |
| sparse fold | 10.2 | 10.9 |
| dense fold | 9.4 | 10.6 |
| loading, locating and interpolating | 10.5 | 9.4 |
| the trigger's formula and records | 4.2 | 4.7 |
| aggregating, clearing totals and testing cells | 8.3 | 8.9 |
| digest | 1.4 | 1.6 |
| **all** | **85** | **88** |

So the difference was page faults, and the kernel is only half of a step.

## The floor

A virtual core is half of a real one whenever its sibling thread is busy. One pass of a slide has 68 vector operations. In the cache it took
5.7 ns at best, and 8 to 12 on the cluster's machines. A rounded transition needs a multiplication, a conversion and an addition, so the two
folds are within a third of their floor, and they are now nearly half of the kernel. Under such sharing, time follows the number of
instructions, scalar ones included. A stall costs little, since the sibling uses it.

The sliding step in C ([1701](1701-the-limit-and-the-variants.md)) has no block borders, digests, statistics or safepoints. It still takes about
three quarters of our time. **A much shorter cycle must come from fewer triggers and fewer twins, not from this code.** On the three
machines, repeats added 43% to the triggers and 97% to the cells.

## What each change gained

The method is that of 1520: builds of `--example cycle` run at the same time on one core. Seconds for 50 iterations.

| all changes | calm | storm |
|---|---|---|
| AVX-512 | 5.8 to 4.8 | 7.4 to 6.6 |
| AVX2 | 7.5 to 5.6 | 13.2 to 11.1 |
| portable | 34 to 27 | 47 to 45 |

With a busy sibling, the calm went from 8.4 to 6.6. The losses that 1520 left, 8% with AVX2 and 30% in the portable calm, are made good.

The parts below come from separate profiles at like loads, so they are good to about a fifth.

| change | part | before | after |
|---|---|---|---|
| Fields with one formula are computed side by side; a last, single vector in place of an overlapping pair | calm aggregate | 2.2 | 1.5 |
| The supplier gives a patch of rows, not one; totals are cleared without `memset` | calm, around the aggregate | 1.3 | 0.7 |
| The digest keeps its sums in a vector across rows | calm digest | 0.58 | 0.51 |
| The test for finite values reads no table if all fields have one type | calm test | 0.32 | 0.22 |
| One address for a cube in the main part, and no loop over its vectors | storm interpolation | 2.5 | 2.0 |
| The bounds are part of the trigger's formula | storm formula and records | 2.3 | 1.9 |
| A slide skips cells outside the block, and needs no table of its cells | storm fold | 7.4 | 6.2 |

| change, timed alone | gain |
|---|---|
| The fold prefetches one line with each spread, in place of bursts (with the single last vector) | calm 6% |
| 512 dense spreads at a time, in place of 256 | storm 3% |
| With AVX2, rows that lie in a line, so that one load has their weights | storm 7% |
| The interpreter writes its result in place | portable: calm 14%, storm 9% |
| An exact sum tests its low part by rounding up and down, and scans for spills in vectors | bare sums: 4 to 7% |

## What did not pay

| idea | result |
|---|---|
| Locating a plane's cubes early, prefetching halo cells from the fold, and a spread's factors one ahead (5e3937cc) | calm 7% slower. A prefetch of a scattered line stalls by itself, probably for its page's translation |
| Prefetching records or all cubes; triggering the next plane before the sink runs | within 2%, also with a sink that streams four older states |
| Bands of 32 KB in place of 16 | the same. With 8 KB it is 4% slower, and with one row 25% |
| An exact sum's additions on the multipliers, as `a * 1 + b` | storm 10 to 45% slower |
| 32-bit totals, in C | one plane of a spread: 5 to 15% faster with one vector for four cells, slower with half vectors. That is 5% of a calm step, and needs a bound for each cell. Not built |
| Two bracketing fused multiply-adds for every transition, in C | a slide: level on a free core, 17% faster on a shared one, before the cost of its 40 factors |
| A copy of a dense block as float64 with differences, in C | halves the interpolation, which is 5% of the storm. Not built |
| Weights and addresses kept for a cohort | estimated: a fifth of the storm, for 170 bytes an observation or 33 a cell. Memory is scarcer. Not built |
| One division for four fields | four take 0.7 ns a cell beside the other work. Not built |
| Plain loops over arrays of 8 or 16 lanes, for the digest and the test | the compiler split the vectors, and the digest took three times as long |

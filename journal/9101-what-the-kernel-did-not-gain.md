# 9101. Several iterations in a sweep, and the bracket, do not pay

Status: not built. It continues [8200](8200-the-step-is-bound-by-its-operations.md), with the method of [9100](9100-a-sieve-for-narrow-residuals.md).

**Problem.** After the sieve, the kernel is two thirds of a calm cell's time. A prototype in C had promised a fifth from three iterations in a sweep, and a fifth of the storm from the bracket.

## Several iterations in one sweep

Such a sweep finds its states in a cache, and does nothing else differently. So the bound is one block of 6 x 112 x 88 that is stepped again and again (`z=6 side=1`),
against 40 or 60 such blocks in turn (`grids=40`). The planes, the kernel and the coder are the product's.

| ns a cell | from memory | always in the last-level cache | gain |
|---|---|---|---|
| Ice Lake, busy, mean of four runs | 19.8 | 16.0 | 19% |
| Zen 4, eight threads, one run | 16.5 | 13.5 | 18% |
| another Zen 4, one run | 18.4 | 19.3 | none |

A block that fits the Ice Lake's second-level cache gained 18% too. That is the gain of endless depth. Two iterations a sweep would get half of it, and three would get two thirds.
Their deeper halos repeat 6% and 13% of the kernel's work in blocks of 112 x 88. **What is left is about 5% of a calm cell,** for tasks that span iterations, batches that are fixed earlier, and wider rows.
A skewed sweep across a node's blocks repeats nothing, but needs the neighbours' next iteration at every border of a node. So this was measured as a bound, and not built.
Scheduling a block's next step at once cannot help either, since its three states have 47 MB.

## The bracket

It was built for sparse and dense folds, and gave the same digests. It is in the commit "kernel: try the bracket, and prefetches from the fold".
One fused multiply-add rounds a value that is just too low into the total, and another rounds one that is just too high into a checksum. If both grew alike, every transition is exact.
A sparse band is proved by a pass over its ring, and a slide by the totals that it passes.

| | exact | bracket |
|---|---|---|
| vector operations for a plane of a sparse spread | 68 | 43 |
| the sparse fold alone in C, Ice Lake, ns a cell | 4.0 | 3.7 |
| the same on two Zen 4 | 3.6, 4.3 | 3.6, 4.4 |
| a calm cell in the product, Ice Lake | 17.6 | 19.0 |
| vector operations for a pass of a slide | 68 | 48 |
| the slide's samples, Ice Lake, both on one core | 3,600 | 4,600 |
| a storm cell on two Zen 4, ns | 700, 531 | 665, 560 |

**We had taken both folds for bound by arithmetic alone.** The sparse one has 15 stores of a whole line, and those alone take 2.4 ns a cell on Zen 4. The proof then costs more than the operations saved.
The bracketed slide has no registers for its eight values, so it loads 40 for each spread. Hand-written assembly might gain a tenth of the storm on Intel, and nothing on AMD.
A dense step has 4e8 transitions, so about one of them fails the proof: a failure must repeat one pass, and not end the bracket.

## Smaller trials

| in the fold's loop in C, ns a cell | Ice Lake | two Zen 4 |
|---|---|---|
| as in the product | 4.0 | 3.6, 4.3 |
| totals of 32 bits | 4.4 | 3.1, 4.4 |
| with the aggregate, and totals cleared afterwards | 7.9 | 5.6, 6.5 |
| the aggregate clears each total that it reads | 7.2 | 5.2, 6.2 |
| and one list of spreads for five planes | 6.9 | |

Clearing in the aggregate would gain 3%. Its code reads a row's last vector twice, and the interpreter may start a row again, so it was not built.

The commit "kernel: try other prefetches, bands and strips" has these, each behind a variable. On Zen 3 the plain step took 15.8 ns, with a standard error of 0.15.

| change | Zen 3 |
|---|---|
| the fold prefetches the coder's two older states | 16.0 to 16.3 |
| the fold prefetches nothing | 15.7 |
| it prefetches the records of spreads | 15.7 |
| each cube is prefetched when it is located | 15.6 |
| the aggregate prefetches into the second-level cache, or not its new cells | 15.6 |
| strips of a half or a quarter | 15.9, 16.1 |
| bands of 12 KB | 16.0 |

On twelve Zen 4 only the first gained. Records and cubes together took 15.6 ns against 15.6, and half strips with bands of 12 KB took 15.8.

Blocks of 100 x 56 x 44, whose planes fit the second-level cache, took 3% and 21% longer on the two Zen 4.

## What stands in the way

A calm cell's kernel takes 10 ns on Zen 3, and no part of it has over a third. The fold and the aggregate alone take 5.6 to 6.5 ns in C on Zen 4, in the cache.
An exact slide takes 10.5 ns a pass on the Ice Lake, which is its 68 operations at two a cycle. **Steps will not halve by their code.** Only fewer twins would do that, and links decide those.

Larger dense blocks were not tried. At full size, twins of calm cells explain by our count about 22 of the 38 repeated triggers in 100, and a border's trigger folds only part of a spread.

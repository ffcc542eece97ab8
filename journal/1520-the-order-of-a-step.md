# 1520. Slide the dense fold, and fold sparse spreads a band at a time

Status: current. It replaces the fold of [250](250-formulas.md).

**Problem.** A step's parts took 31 of the 57 processor seconds of a stand-in cycle. A prototype in C, with the storm's
formulas written by hand, took 19, and counting operations gives a floor of 6. The fold alone took 48 ns for a dense
observation. Its three operations (multiply, convert, add) take 0.23 ns a vector here, which is 16 ns an observation.

**Method.** `cargo run --release -p stratus-kernel --example cycle` steps the stand-in's 142 blocks on one core, with
digests. Its 3 million observations are triggered 4 million times. Figures are processor seconds for 50 iterations, for
the calm blocks and the storm's. The machine was a Zen 5 VM at a load of 40 to 110, where one build's runs differ by half.
So the builds of each comparison ran *at the same time on one core*; then they repeat to about 2%. Compare figures only within a row.

## What each change gained

| change | calm | storm |
|---|---|---|
| First version: slide, bands, and a table to find cubes outside the block | 12.9 to 12.8 | 15.9 to 16.6 |
| Aligned rows, one call for a band's five planes, vector code for addresses | 12.8 to 12.5 | 16.6 to 15.5 |
| The same with a tighter slide (d907d013), against the old fold | 14.5 to 12.4 | 14.8 to 14.7 |
| Bands, against a ring of five whole planes | 13.3 to 12.4 | |
| 256 spreads at a time in place of 128, with bands and strips twice as large | 12.4 to 11.7 | 14.7 to 14.1 |
| The assembled aggregate ([1521](1521-the-assembled-aggregate.md)), with the 256 spreads | 11.7 to 10.9 | 15.0 to 14.2 |
| A slide computes `wz * wy` one spread ahead | none | 13.9 to 13.1 |
| Constants stay in registers, and a cheaper test for finite values | 10.8 to 9.8 | not separated |
| **All, against the old step** | **11.5 to 8.9** | **12.6 to 10.9** |
| All, with AVX2 | 16.9 to 13.5 | 20.6 to 22.3 |
| All, in the portable form (the better of two iterations) | 27 to 35 | 52 to 45 |

So AVX2 lost 8% in the storm, because a slide's 20 totals do not fit its 16 registers. The portable form lost in the calm,
because it now reads packed cells one field at a time.

The prototype was not reached. Run once under a similar load, on a core of its own, it took 5.7 and 9.6. In a cluster of three
nodes at two shares, `perf` gave the step 10.3 s, or 21 for the stand-in's four shares.

## The profile

Two separate runs, so only the shares compare. The old calm run met a slow spell.

| part | calm, before | after | storm, before | after |
|---|---|---|---|---|
| fold | 4.3 | 3.1 | 8.3 | 6.6 |
| load, locate, interpolate, lay out | 1.8 | 1.6 | 2.5 | 3.5 |
| formulas, and the aggregate's moves | 4.7 | 2.6 | 1.0 | 0.8 |
| digest, test for finite values, and the rest | 2.8 | 2.6 | not separated | 1.7 |

## The design

- **Dense rows slide.** A vector holds one field of eight of the rows that a spread reaches. The rows are chosen for each run by a
  permutation, so rows outside the block cost nothing, and any reach fits. A row left over is added in memory.
- **In a sparse block the spreads wait, not the totals.** Five planes of spreads are smaller than five planes of totals. Each
  band of about seven rows is folded and aggregated at once.
- Spreads are not clipped. The ring has spare cells and a spare row.
- The bound on a total is summed over observations, not taken from each column's largest, so one outlier costs less headroom.

## Wrong guesses, and what did not pay

- **Counting operations promised twice what came.** With a busy sibling thread, a core holds few waiting vector instructions, and
  dependent chains limit it. One pass of a slide, in assembly and in the cache, took 8.3 ns as first written, 6.7 with `wz * wy` one
  spread ahead, and 6.1 with all five weights first. Its 68 operations would take 5.0.
- **32-bit totals** were not built. They halve the ring, but a band already stays in the cache. One plane of a spread took 8.6 ns
  with either width, since its 15 stores set the pace. They would also need a second attempt whenever the bound fails.
- **Addresses once a cohort** were not built. Locating takes 0.4 s in each half, and keeping addresses would add memory for every observation.
- Two bracketing fused multiply-adds for two weights in five: 6.2 ns a pass against 6.1. Rounding by addition: no difference.
- The leftover row inside the slide's loop made the compiler shuffle registers. Taking the two halves of its run in turn gained nothing.
- Prefetching from within the fold's inner loop cost 18 instructions for each plane of a spread. It now happens between loops.
- A digest with 24 lanes of sums across rows: 1.8 s against 0.7.

**What is left.** Borders repeat a third of the triggers. Interpolation takes 7 ns an observation. In the calm, the first reads of
halo cells wait for memory for about 1 s.

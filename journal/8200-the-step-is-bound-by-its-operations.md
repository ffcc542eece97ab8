# 8200. The step is bound by its count of operations

Status: current. It continues [1700](1700-a-shorter-step.md).

**Problem.** Steps were to take 0.6 of their processor time. Prototypes in C, on an Intel processor with AVX-512, promised a fifth in the storm from a bracketed fold, and a
tenth in the calm from one division for four fields. The lab's machines are AMD's. **None of these changes to the arithmetic paid there, so the step's arithmetic is unchanged.**
The gains of this round come from moving less memory, and from fewer twins.

## Where the time goes

`--example cycle` under `perf`, at 18f751ad, with its digest. The AMD machine is a Zen 3 with AVX2. The Intel machine is a busy Ice Lake with AVX-512.

| | Zen 3, calm | Zen 3, storm | Ice Lake, calm | Ice Lake, storm |
|---|---|---|---|---|
| seconds for 50 iterations, one core busy | 10.2 | 16.2 | | |
| the same, all cores busy | 14.7 | 26.4 | 13.8 | 18.5 |
| the fold's inner loop | 23% | 35% | 18% | 27% |
| the rest of the fold | 7% | 20% | 11% | 20% |
| assembled formulas | 26% | 10% | 26% | 9% |
| loading, locating and interpolating | 12% | 11% | 14% | 15% |
| records of spreads | 1% | 5% | 1% | 4% |
| clearing totals, and testing cells | 5% | 1% | 6% | 1% |
| digest | 13% | 1% | 8% | 1% |

A calm second is about a nanosecond for each cell. A storm second is 8.3 ns for each observation.

## The roofline

A virtual core is one of two threads of a real one. With both busy, three loops in C took 0.19 to 0.22 ns for each vector operation or store on Zen 3, whatever their
latencies. So what counts is the number of operations. These are of 256 bits, and are counted by hand.

| | operations | ns at 0.21 | measured, all cores busy |
|---|---|---|---|
| an observation's 500 transitions: multiply, round, add | 375 | 79 | |
| the sliding fold as it is, with weights and merging | 474 | 100 | |
| a trigger: interpolation, formula and record | 154 | 32 | |
| **a storm observation,** triggered 1.35 times | 680 | 143 | 220 |
| a calm cell's share of the fold | 21 | 4.4 | |
| its triggers, aggregate, test and digest | 31 | 6.5 | |
| **a calm cell** | 52 | 10.9 | 14.7 |

The step takes 1.35 to 1.55 times this floor, and the count leaves out scalar work and memory. A cell's digest takes 10 operations with AVX2, nearly as many as its aggregate.

## What was tried

The first two were built in the kernel, gave the same digests and agreed on 200 random models. They are in the commit "kernel: try one shared division, and totals of 32 bits in sparse regions".
The figures are a calm step's seconds with no digest, as the mean of 15 runs among 30 at once on Zen 3. Their standard error is about 0.25.

| change, alone | Zen 3 | Ice Lake, AVX2 | Ice Lake, AVX-512 |
|---|---|---|---|
| none | 13.1 | | |
| one division, and two fused multiply-adds for each quotient | 14.4 | 3% slower | level |
| totals of 32 bits | 12.5 | 4 to 6% faster | 3 to 7% slower |
| the same, with pairs of cells aligned | 12.8 | | |
| the same, unaligned, with bands of 12 KB | 12.3 | | |

- **One division.** Divisions had half of the aggregate's samples, so we expected a tenth of the step. But the other thread uses the ports while the divider works, and the
  replacement adds three operations to each vector. It also makes the chain of dependent instructions longer.
- **Totals of 32 bits.** Two cells share a vector. Each plane proves that its totals fit, from a coarse grid of its spreads' largest transitions, and otherwise the step goes on with 64 bits.
  The bare loop is 27% faster, but it is under a third of the step, and the proof costs 1.3%. That is about 2% of a cycle with AVX2, for 350 lines, and it was not kept.
  By its count it should gain more on Zen 4, which we did not measure. Try it there first.
  Its first version was no faster, because the compiler multiplied two repeated scalars as scalars, and then repeated the product with a shuffle.

The dense folds were compared in C, with AVX2 on Zen 3, at 5.7 observations a cell. The figures are ns for each observation.

| fold | one core busy | all busy |
|---|---|---|
| the slide, without its merging and its 25th row, which add about a fifth | 52 | 89 |
| the observations of one cell together, with their weights computed first | 55 | 97 |
| the same, with the weights computed in the loop | 77 | 106 to 113 |

So folding by cell would gain about a tenth of the fold with AVX2, and has more operations than the slide with AVX-512. We had blamed the slide's twelve unpredictable branches for each cell, and they cost little.

**The bracket was counted, and not built.** It replaces three operations by two fused multiply-adds. Zen has four pipes, of which two multiply. So the three take 0.75 cycles, and the two take one.
The best mixture takes 0.67. On Intel, whose two ports do everything, it would save a fifth of the storm's operations, as the prototype found.
Every form with two other operations fails where a product is exactly half a quantum, and detecting that takes the third.

The first step of a cycle takes 1.3 to 1.7 times a later one, which is 1% of a cycle. It was left alone, and so was the sort.

## What is left

Over a third of the triggers are repeats at borders, and cost an eighth of the storm. Keeping each observation's 15 weights for a cohort would save about a seventh of it, for 120 bytes a row.

## The rival

With AVX-512 the rival is now also timed with the sliding step, on strips of y, and the faster of the two counts. For one share on four cores of the busy Ice Lake, the column step took
3.3 and 3.8 s, and the sliding step 3.3 and 3.9.

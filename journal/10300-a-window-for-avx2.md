# 10300. A window of totals for AVX2

Status: current. It continues [8200](8200-the-step-is-bound-by-its-operations.md) and [9101](9101-what-the-kernel-did-not-gain.md).

**Problem.** Fifty Zen 3 machines are limited by their processors ([9001](9001-fifty-machines-again.md)), and have only AVX2. With all cores busy, the fold is 62% of a dense step there.
The slide was made for 32 registers. With 16 it takes two fields at a time, so it passes twelve times over a run and computes every weight twice.

## The design

The totals within reach now wait in a window of 6 KB. Up to six spreads of one cell are added together, in straight code, and each total is read and written once for all of them.
The spreads' weights stay in registers, and their values are operands in memory. These counts are by hand, for one observation at 5.7 a cell.

| | slide | window |
|---|---|---|
| vector arithmetic | 453 | 417 |
| all instructions | about 690 | about 540 |
| passes over a spread's record | 13 | 2 |
| unpredictable branches for a cell | 13 | 2 or 3 |

## Results

`--example cycle -- storm 12 storm`, on a virtual machine with 32 cores of Zen 3. Eight processes of each build ran at once, and gave the same digest.
The figures are seconds for 50 iterations: the median and the range of six such runs. The example's limit on a block's rows was changed for each column.

| | blocks of up to 1,000,000 rows | of up to 150,000 |
|---|---|---|
| the slide | 24.4 (23.3 to 25.1) | 27.0 (25.9 to 27.6) |
| **the window** | **21.4** (20.7 to 21.6) | **23.7** (22.7 to 24.1) |
| and each product computed one spread ahead | 21.2 (20.5 to 22.1) | 23.3 (22.4 to 24.5) |
| and 128 spreads folded at a time, in place of 512 | 22.0 (20.7 to 22.5) | 24.4 (22.7 to 24.8) |

**A dense step takes 12% less on Zen 3.** By our count dense steps are a quarter to a third of a full-size cycle's steps, so a cycle should gain 3%. That was not measured.

On a busy Zen 5, with both builds on one core, the window is between 1% slower and 4% faster with AVX2, and level for exact sums. That processor dispatches eight instructions a cycle, so only the arithmetic counts.
With AVX-512 it takes 16 to 23% longer than the slide, which has all its totals in registers. So both stay, one for each instruction set.

## What failed, and wrong guesses

- **The first version showed no clear gain on Zen 3:** 19.0, 19.9 and 19.1 s against 20.0, 18.9 and 21.9, in turn. Its values were an array on the stack.
  The compiler kept some of those in registers and spilled the weights along x, which added six loads to each pass of 78 operations.
  The host's load also changed from run to run by more than the gain. Only builds that ran at the same time showed it.
- **The 25th row** still has a pass of its own. Adding it with each cell's spreads gained nothing on Zen 5, in four pairs of runs, and was not tried on Zen 3.
- **Larger dense blocks** were not built. The two columns bound them: blocks with a seventh of the rows take 11% longer, and by our count a full-size plan on 50 machines already has the larger ones.
- **Two operations for a transition.** We looked again for a cheaper test of ties. Every test that we found reduces one vector with each operation, so it costs what the rounding does.

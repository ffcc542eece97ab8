# 1701. A limit that is a floor again, and a judge for the storm's variants

Status: current

## The limit

**Problem.** A prototype step took 0.54 to 0.75 of the limit's time, so `core_s_over_limit` flattered Stratus.

**Choice.** With AVX-512 the limit is now a *sliding step* (`bench/baselines/sliding`). It works in place on strips of x, slides dense rows,
and adds sparse observations to 32-bit totals wherever a bound allows. The rival keeps the older *column step*, so that its times stay
comparable with earlier ones. It would be faster with the new step. It was already timed warm.

Processor seconds for a stand-in cycle, with the programs of a row running at the same time on one core.

| version | sliding step | prototype | column step |
|---|---|---|---|
| two states, and streaming stores | 18.6 | 16.8 | |
| in place; a strip's last four cells wait for the next strip | 16.0 | 15.2 | |
| the fold prefetches, not the aggregate | 14.7 | 14.8 | |
| the same, with the prototype's digest off from here on | 8.6 | 8.3 | 11.2 |
| strips of 112 cells, not 80 | 9.0 | 8.6 | |
| a cheaper cursor for prefetches | 8.4 | 8.5 | |
| **the 25th row joins the third pass** | **8.2** | 8.5 | |
| the same, again | **9.2** | 9.0 | 13.1 |

So it is level with the prototype, which also keeps statistics, and takes 0.7 of the old limit. **Ratios to the limit are now about 1.4 times
as large for the same engine.** Strips of 192 cells were 11% slower. With AVX2 the column step is still the fastest C that we have.

## The variants

**Problem.** [1522](1522-no-cliffs-in-the-fold.md) timed the variants by editing the benchmark, whose judge knew only the stock answer.

**Choice.** `--model max | decimal | bare`, with a second judge in Numba. The reference was rejected as a judge, because it shares the engine's code.
The judge keeps an exact sum in four floats, and fails if those cannot hold it. A test compares it with the reference for each variant.

Processor seconds of `python -m bench --nodes 8 --seed 4711 --limit skip --check windows --model M`, in turn on eight reserved cores
of a busy box.

| model | three rounds | worst ratio within a round | target |
|---|---|---|---|
| `storm` | 39.4, 44.2, 35.4 | | |
| `max` | 39.0, 34.7, 39.1 | 1.11 | 1.3 |
| `decimal` | 44.6, 45.4, 40.0 | 1.13 | 1.3 |
| `bare` | 68.3, 63.3, 63.0 | 1.78 | 2 |

Bare sums add about 27 s whatever else a cycle costs, so their ratio will pass 2 if the stock cycle falls below that.

## Random models

After the last change of [1700](1700-a-shorter-step.md), 2,250 models of `random_models --fast` (seeds from 710000) were stepped in one process:
at 0.03, 0.6 and 6 observations a cell, twice each, under each instruction set. Of those, 2,140 had formulas, and 2,092 finished a step on the
fast path under all three sets. All 34,305 steps that finished there had the sandbox's bits. Another 4,215 were handed to the sandbox, about the
same share as in 1522.

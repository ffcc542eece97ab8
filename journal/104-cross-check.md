# 104. Check each new model against plain Python, on a sample of its input

Status: current

**Problem.** About 25 ordinary constructs compiled to something other than what Python does, and no
test saw it, because `stratus.reference` runs the same module as a cluster. Fixing those leaves the
ones that nobody has found. Separately, Barnes weights at gamma 0.25 fell below the default quantum
in 7% of cells, with no warning.

**Decision.** Before a model's first run, `stratus/crosscheck` steps three small regions both ways,
and refuses on a disagreement.

## Choices

- **A region of the real grid, not a small grid.** Cropping the input and calling `reference` needs no
  new code in the node, but it changes `cell.x`, `state.shape` and the edges, so a table indexed by
  level is read at the wrong place. `stratus-node sample` steps any region, as a block does. That
  also exercises the skipping of turns at a block's border, which the reference never does.
- **The state is read from the cluster,** not kept from `initial`. That also serves forks, resumed
  simulations and loads in parts. The read takes no lease and gives up after 2 s.
- **In `run`, not in a background thread.** A thread would hide the cost behind the ingest, but it
  would run the user's functions while the user's program changes their constants. Even in `run` a
  constant may have changed since compiling, so the check first compares the cache key.
- **A tolerance, not bits.** The last bit of `math` differs between libraries. The random models
  (journal 105) compare bits.
- **A trace function limits the time.** One observation with a reach of 20 in three dimensions is
  69,000 calls of `emit`, and a loop that takes a node 1 s takes Python minutes. A signal works only
  in the main thread, and forking a client that has threads is unsafe.

## The rounding warning

"Some cell's sum lost everything" is true of the stock storm: its window falls to 1e-9 in a corner.
It does no harm there, because the weight is added to 32. So a loss counts only if aggregating the
unrounded totals moves a field by a thousandth of its largest change.

A sample also makes losses that the real run does not have, since a cell at the rim of one observation
is usually near another. So the loss is first seen with one observation alone, and then confirmed on up
to six remote cells with all the observations that reach them. `tests/model/test_cross_check.py` has
the cases: gamma 0.25 warns with 500 observations on 100 x 100 cells for each of five seeds, and does
not with 600 on 40 x 50.

A first version reported the lone observation's loss whenever time ran out during the confirmation.
That is exactly what dense data does, and it gave ten false alarms in ten. It now does so only for a
cell that is as far from every observation as the lone one's was. On 200 x 200 cells, ten seeds each:

| reach | observations | cells left empty | warned |
|---|---|---|---|
| 12 | 700 | 6.6% | 9 |
| 12 | 8,000 | none | 0 |
| 25 | 100 | 21% | 8 |

The machine's load was 100 on 32 cores. The two misses at a reach of 25 are trials that did not finish
in 0.3 s: plain Python took about 0.1 ms for each of 2,601 emits.

## Cost

The storm model on 100 x 120 x 160 cells and four local nodes, on a 32-core Xeon VM at a load of 90.
It is paid once for each model and machine.

| the handle that calls `run` | wall | processor |
|---|---|---|
| sent 500,000 observations | 0.23 to 0.24 s | 0.15 to 0.16 s |
| sent none, as in `make bench` | 0.07 to 0.09 s | 0.03 s |

The four examples and a local ensemble Kalman filter, a cycling analysis and a wave equation took 0.13
to 0.60 s of wall time at a similar load, and gave no alarm.

Arrow's `to_numpy` and the `reference` package import pandas, which takes a second. So `plain.py` moved
to `stratus/model`, and columns are taken through DLPack.

## What it refuses that used to run

One test takes the sign of a NaN, where Python's answer depends on the processor. It now turns the
check off. A model that relies on 64-bit integers wrapping round must do the same.

# 8600. A product is some passes of ordinary models, in tiles beside the blocks

Status: current

**Problem.** A probability map of 0.7 MB pulled 288 MB to each client, and written as a model it cost 90 times what SciPy takes. A composite of 480 million cells on twelve machines is due 1 s after its commit.

**The floor.** A core has 5 million cells of that grid. With 16 bytes to a cell it reads 80 MB, which takes 10 to 30 ms. The map has 19 MB, which takes 0.13 s on a link of 150 MB/s. One field alone has 1.9 GB, so cells must not travel.

| option | verdict |
|---|---|
| a fork whose model has stages | It logs, flushes and stores a whole state for a map, and a reduction has no smaller grid to go to |
| an evaluator of expressions on the nodes | A second arithmetic, with its own rounding, limits and sandbox |
| one model in which each cell loops over its column | Loops over offsets leave the fast path: that is the factor of 90 |
| **passes, each an ordinary model whose iteration is one step of a reduction** | Chosen |

A pass gathers its inputs into records of about 64 KB, and steps them with the kernel as a grid of one row. A maximum over 100 levels is 100 iterations of `r = max(r, a)`, which is vectorised along x and members, and whose order is fixed.
A window is a pass for each axis. A total is a statistic, so it is exact. `stratus.reference` runs the same crate in one process.

Tiles are the columns of the commit's lowest blocks, and are computed by a holder. A tile has a name, so forty readers wait for one computation. Nothing is logged, and a lost tile is computed again.

**Results.** `python -m bench.products`, on four cores of a busy Ice Lake Xeon, in turn with xarray and Dask on an export in the page cache. The field has 72 million values. Each figure is the median ratio of Stratus's time to Dask's, over two or three turns.

| product | first version | now | the change |
|---|---|---|---|
| probability | 0.19 | | |
| composite | 0.24 | 0.19 | none: that is the noise |
| total, histogram | 0.31, 0.30 | | |
| mean, spread | 0.46, 0.46 | | |
| echo top | 0.90 | | |
| quantile 0.9 | 2.05 | 0.33 | it keeps the few greatest values by insertion, on the fast path, and sorts nothing |
| VIL | 2.33 | 1.87 | `exp` and `log` in place of a power |

VIL still loses. It calls four functions for each value, one lane at a time and in float64, and Dask's are vectorised in float32. A quantile that needs over 12 values from one end still sorts in the sandbox.

**What failed.** A sorting network for quantiles had no branch, but LLVM took 6 to 18 s to compile it for 40 members, and only one of four ways to write it stayed on the fast path.

**At the target's load on a core.** In `python -m bench --size stand-in --scenario maps`, four nodes on four cores have 5 million cells each. The composite arrived 0.11, 0.16 and 0.11 s after the commit, and the slowest of 40 readers had it in 0.9 s, during the next ingest.
The machine was too busy to show what they cost that cycle. It has not been run on separate machines, where the map is 24 times as large and crosses two links.

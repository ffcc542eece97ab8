# Stencils: transposing with permutations, and fewer cuts

Status: current

## The problem

A stencil took 2 to 4 times Numba's time ([383](383-stencils-by-formula.md)), and the acoustic shot 9 times Devito's
([393](393-stages-are-ordinary-steps.md)). The aims were 2 and 4. All figures here are from an AMD EPYC (Zen 5) VM whose other
cores were busy, so both sides took about twice their quiet time.

Processor seconds of the nodes in `python -m bench.time_stepping acoustic`, by `perf`, with the loading. Each column is one run,
and the second used a prototype of the planner's rule:

| | before | after |
|---|---|---|
| the assembled formula | 10.0 | 7.2 |
| the rest of a row: unpacking, packing, checks and addresses | 14.5 | 4.4 |
| the system's time in steps, mostly first touches of 1.4 GB | 2.7 | 4.6 |
| the nodes' main threads, mostly coding and copying halos | 9.9 | 7.6 |

A small block that fitted the cache was hardly faster for each cell than a large one. So the cost was mostly instructions.

## What changed

1. **Cells are transposed with vector permutations** (`stencil/packing.rs`). The last vector of a row overlaps the one before,
   so a short row has no scalar remainder. The check for finite values works on the same registers, and new cells are not zeroed first.
2. **A choice is one blend**, where it was three logical operations, and unused instructions are dropped.
3. Addresses are written once for each row. Values that depend only on z are computed once for each plane.
4. A field that is read only at the cell itself is unpacked some planes after the others. Its cells are now prefetched too,
   which is worth about a tenth of the shot's steps.
5. **The planner keeps an overlapping block whole unless each half gets a thread.** Three nodes of two threads had eight blocks,
   which take two rounds and compute 1.8 times the cells. Four blocks take one round and compute 1.5 times, with longer rows and
   half the halo. Hot blocks are not all alike, and are cut as before.

The first four took the shot from 10.4 to 9.4 s, and the fifth to 7.2 s, in one run each.

## Results

Three runs of each build in turn. The shot had 4 cores, and `python -m bench.stencils` had one.

| | before | after | aim |
|---|---|---|---|
| the shot, s | 12.3, 12.5, 12.3 | 8.5, 8.2, 7.7 | |
| the shot over Devito | 10.0, 9.5, 11.7 | 6.7, 6.2, 5.8 | 4 |
| heat over Numba | 2.2, 3.0, 2.8 | 2.4, 1.5, 2.7 | 2 |
| acoustic over Numba | 3.2, 2.9, 3.3 | 2.2, 2.0, 1.8 | 2 |
| shallow water over Numba | 1.4, 1.8, 2.2 | 1.2, 1.2, 2.1 | 2 |

The worst run still misses each aim. Numba's own time varied by up to a factor of two. With both builds sharing one core, the
fastest step went from 0.56 to 0.46 ns a cell for heat, from 5.4 to 4.0 for acoustic, and from 3.3 to 2.6 for shallow water.
A gain for heat does not show in whole runs: five runs of a shorter script gave 0.9 to 3.9 times Numba, and four of the old build 1.6 to 2.7.
Nor does one show for Runge-Kutta on nodes, whose cells have nine fields: 9.7, 7.6 and 9.3 s before, and 9.3, 8.7 and 9.7 after.

The storm is unchanged. With both builds running at once on 8 cores, a stand-in cycle on 6 nodes took 73.2, 74.0 and 71.8
processor seconds before, and 73.7, 72.2 and 72.9 after. In turn on 6 cores it took 77.4, 74.6 and 72.9 before, and 75.9, 78.5 and 78.4
after. Its variants ([250](250-formulas.md)) in those turns:

| model | processor seconds | worst over the stock model's best |
|---|---|---|
| `storm_in_a_loop` | 76.5, 78.0, 79.4 | 1.05 |
| `storm_without_outliers` | 82.0, 86.8, 86.0 | 1.14 |
| `storm_with_a_max` | 90.1, 92.2, 90.1 | 1.21 |

## What did not pay

| idea | result |
|---|---|
| cutting each substep into bands of 12 to 60 rows, so that the ring fits the cache | no gain beyond the noise; narrow bands were slower |
| additions as multiply-adds, to use other ports (a model of the loop in assembly) | no change |
| rows of float64, with no conversions (the same model) | 10 to 35% slower |
| strips of 128 or 256 cells | equal, or worse where that split a row |
| prefetching only to the second-level cache | up to 10% slower |

**Wrong guess:** that keeping fields unpacked between substeps was the way to remove the second row of the profile. Cheaper
rows, with fewer and longer ones, removed two thirds of it.

## Not built

Unpacked fields between substeps could now save at most 4.4 of 24 seconds, and would be a second layout of the state. That
does not reach 4 times Devito. The formula alone, in float64, costs more than Devito's whole run in float32, and so do the halos.
Reading a state of one field in place would save about a tenth of heat's step. Addresses in registers would save a tenth of the loop.

`crates/kernel` grew from 10,588 to 10,820 lines without its tests, against an aim of 8,000. Without comments and blank lines it has 8,573.

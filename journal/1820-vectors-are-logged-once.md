# 1820. An observation's vectors are logged once

Status: current. It continues [1623](1623-the-filter-against-pdaf.md).

## The problem

The radar filter took 0.52 to 0.68 of PDAF's processor time, and the aim was half. Its case has 24 million pairs of a row and a cell, and
half of the cells have under 45 rows. Of 19.6 s in a profile, linear algebra took 7.0, the module 4.4, page faults 1.5, and reading the log 1.4.

The yardstick is `PDAF_letkf_ana_T` of PDAF's 28ea0a3e, with OpenBLAS and `gfortran -O3 -march=native`. A driver of 50 lines calls it for each
cell, with the operators and outliers of `bench.radar_letkf.Independent`, and finds the rows once for each column. It took 30 to 52 s, as the machine was busy.
In turn with it, the nodes took 14.9 of 36.0, 15.5 of 29.6, 23.0 of 42.9 and 22.9 of 51.9 s, so the aim is met only in half of the runs.

## What was done

The changes were built together, so each gain is the difference between the profiles before and after, on a busy machine.

| change | seconds |
|---|---|
| If a `nearby` loop gives every cell the same vectors, the module logs them once, and then only scalars | reading the log, 1.4 to 0.7 |
| That; LLVM's loop vectoriser for modules with arrays; fewer temporary arrays in `letkf` | the module, 4.4 to 2.4 |
| `solve_root` skips reflections that would move only rounding errors; whole vectors are stored where they are loaded next; no zeroing before a copy; no rows of zero weight | linear algebra, 7.0 to 4.3 |

Two things hid the gains at first. A tuple in an `emit` becomes an array inside the loop, which rules out sharing. And LLVM cannot tell a
list's memory from the arena's, so a loop that copies between them stays scalar unless it reads two members before it writes one.

## What is left

Page faults took from 1.5 to 5.7 s, by how fresh the virtual machine's pages were, and decide whether a run is under half. Each node fetches
the model's whole halo, here the whole state, though a trigger reads only the cells around its row. That halo is copied when it is encoded,
received and decoded. Fetching only the cells near the rows would need the batches to be fixed before the halo is asked for. It was not built.

O-B and O-A each send the whole state to one node. Triggering the rows where their blocks are would remove two thirds of that cost.

The growth that 1623 saw at 2.8 times the cells did not appear at ten times. Backup steps were removed in between, and are the likely cause of its
repeated steps. The planner's costs were not changed: at ten times the cells, the three nodes' peaks were 10.6, 7.6 and 4.0 GB.

## Bad input

Trying the filter with a lab's mistakes found five that gave a wrong analysis and no error. They are now refused: a model that was made for another
grid; assigned files of another place or spacing, if they had no `XLAT`; a table with no `value` or `variance`; a file listed twice; a radius in km.

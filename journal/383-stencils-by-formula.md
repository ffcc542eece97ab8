# Stencils are formulas, computed along rows

Status: current. [510](510-cheaper-rows-and-fewer-cuts.md) has later timings.

## The problem

An aggregate that read a neighbour ran in the sandbox, one cell at a time, and clamped both indices of every read. The
heat equation took 7.2 ns a cell against Numba's 0.5.

## What changed

1. **The window repeats the grid's edges**, so the module clamps nothing. Its loops count from zero, and a neighbour's
   address is the cell's plus an offset.
2. So **every address is a constant to the lifter**, once it fixes the loop counters at zero. The lifter's affine forms
   (`Node::Place`) existed only to cancel the indices out of an address, and are gone. A load in the window is a new
   input of the formula, and so is `cell.x`.
3. An address that a few conditions choose, as in an upwind difference, becomes a choice between loads. LLVM writes
   `a if wind > 0 else b` that way even when the user did not.
4. **Each field is unpacked once** into a ring of rows. The same assembler as before reads its inputs through a table of
   addresses, so one call computes a row and copies nothing.
5. The stencil takes its totals from the sandbox's sweep. A wave with one point source therefore has a fast aggregate,
   although its trigger has no formula. Rows that no observation reaches never ask for totals.

Values that are the same along a row, such as `cell.iteration % 4` or `table[cell.z]`, are computed once. Before, one
such operation that the assembler lacked sent the whole formula to the interpreter.

## Tuning

`python -m bench.stencils`, in ns a cell on one core of a shared AMD EPYC (Zen 5). Stratus's times include a digest of
every iteration, which is a fifth of the first column. Times vary by a quarter with the machine's other load.

| | heat, 1024² | acoustic, 96³ | shallow water, 512² |
|---|---|---|---|
| rows of float64 | 1.02 | 9.3 | 5.4 |
| float32 fields stay narrow; prefetches before each row | 0.92 | 7.5 | 4.4 |
| prefetches within the loop; a choice reuses its comparison's mask | 0.80 | 5.6 | 4.1 |
| Numba, with one array for each field | 0.27 | 1.7 | 1.7 |

When the machine was quieter, the last two rows were 0.52, 6.0 and 2.5, against 0.25, 1.5 and 1.0.

For heat, the generated loop takes 0.33 ns, which is about Numba's time. Unpacking, packing and the check for finite
values take 0.29 ns more. Numba has no such passes, because it has no packed cells, no halos in other buffers and no check.

## Wrong guesses

- I expected narrow rows to speed up the loop. Each load then needs a conversion, which shares its ports with the
  additions, and the loop's time did not change. The gain was in the unpacking.
- Prefetching a row's cells in one burst hid little. Spread over the loop's iterations, the same prefetches work.
- I began to sum exact statistics in two floats for each lane. That gives the right value, but the *words* then depend
  on the layout, and a replay compares words. `exact::add_all` splits every value as the scalar code does.

## The reference

`stratus.reference` computes stencils by formula too, since the sandbox is several times slower. It therefore no longer
checks them. The cross-check compares the formula with plain Python before a model's first run. The kernel's tests and the
random models compare it with the sandbox, which `STRATUS_VECTORS=none` selects.

## Not done

A state of one field could be read in place, with no unpacking. Rows shorter than about 100 cells spend a fifth of their
time on setting addresses. A vector field of the state lives in the arena, and so has no formula.

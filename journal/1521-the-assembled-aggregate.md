# 1521. The aggregate's loads and stores are assembled too

Status: current. It replaces the packing of [383](383-stencils-by-formula.md).

**Problem.** There were two aggregates. One moved cells and totals through columns, with vector code only for runs of four
float32. The stencil's moved them through strips, with vector code only for up to four fields of one size, so five advected fields
took 17 ns a cell. A stencil also took its totals from the sandbox, even if its trigger had a formula.

**Options.** Seconds for the calm blocks, by the method of [1520](1520-the-order-of-a-step.md).

| option | result |
|---|---|
| Separate loops in Rust for totals, unpacking, the formula and packing (d907d013) | 5.3 in the storm model's profile. Each type and count of fields needs its own loop |
| **The assembler reads and writes packed rows** | 2.8, and 0.6 to clear totals and test the cells. One mechanism for any fields |

A row is an array of packed items. The lowering builds each field from whole vectors by a network of permutations, whose levels
the fields share. Converting a total to a float is the start of the formula, so the ring, the cache of fixed totals and the
sandbox differ only in those first nodes. An aggregate that reads only its own cell is now a stencil with no window.

| whole step, calm and storm, in separate runs | before | after |
|---|---|---|
| the storm with a stencil | 33.5 and 17.5 | 14.1 and 17.4 |
| five advected fields | 17.0 | 13.7 |

## Tuning

| change | result |
|---|---|
| Two vectors side by side, for up to 128 steps | ns a cell: heat 0.86 to 0.70, acoustic 5.3 to 4.7, shallow water 3.6 to 3.3. Nothing for the storm, nor for larger formulas |
| A window of float64, so that each value is widened once | worse: acoustic 5.9 against 5.3, advection 10.2 against 8.7. It is used only for fields of mixed types |
| A list scheduler (d763a80d) | within 1%, for windows of 24 to 128 steps. Removed |
| One division shared by four quotients | not built: a zero divisor behind an `if` would need a slow path, to save about 0.2 ns a cell |

## Against Numba

The target was 1.5 times Numba's time. `python -m bench.stencils`, which includes a digest of a fifth to a third, gave 1.5 for heat,
1.8 for acoustic and 1.6 for shallow water in one run. Only heat gained clearly, from 2.7. With the old build on the same core at the
same time, acoustic went from 2.3 to 1.9, and shallow water from 2.1 to 2.0. Prefetching the fields outside the window gained nothing.

Five advected fields on four nodes, at ten substeps to a commit, went from 3.5 to 2.4 processor seconds, against Numba's 0.3 to 0.4.
Over half of that is outside the sweeps: the protocol, the codec and consensus.

**The cost.** Where there is no code, packed rows are read one value at a time. That is so on other processors, for rows of under four
cells, and for formulas with tables or `exp`.

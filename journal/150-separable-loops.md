# 150. Compile separable loops to spreads, and warn about slow lines

Status: current

The spreads that this produces now take the [fast path](250-formulas.md), so the times below are of an earlier kernel.

**Problem.** Written as a plain `nearby` loop, the storm's step was 2.3 to 2.8 times slower than with
`emit.spread`. With `range` loops, or with `emit` in a helper, it was about 5 times slower. Nothing told
the user. A loop makes 625 products in WebAssembly and stores them ([14](014-the-plain-loop.md)), where a
spread stores 20 numbers, and every gain in the fold widens that gap.

**Options.**

- One weight for each cell, with the host multiplying by the values. Entry 14 found that this gives 1.5
  times at best, against a spread that has since become faster.
- Boxes for `range` loops and helpers. That would bring them to the plain loop's 2.8, and no further.
- Recognising that the loop *is* a spread. Chosen.

**The rule** (`compiler/separable.py`). Every value must be `((wz * wy) * wx) * value`, up to swapping the
two sides of a product, which is exact. Regrouping is not exact, so it is never done. Every other
statement in the loop must depend on at most one index, and leave nothing for a later turn.

**The code** (`compiler/spreads.py`) does not slice the user's statements into three functions. It runs
the loop's own body, but only for the turns along three edges of the box, and keeps each weight as it is
computed. Every turn that runs is one that Python runs, so no error is invented. A statement depends on
one index and meets all of its values, so no error is missed. For `range` loops, an inner loop that has
once run to its end stops at its first emit from then on. That handles any bounds and steps, and an `if`
on one index, with no analysis of them.

Helpers that a loop passes `emit` to are inlined first, as are formulas of several arguments.

`cargo run --release -p stratus-kernel --example speed -- NAME` at 5173124, measured as in
[147](147-interpolating-in-the-host.md). The time of a step, over that of `emit.spread`.

| | 6^3 | 16^3 | 46^3 | calm |
|---|---|---|---|---|
| `storm_in_a_loop`, as a box | 2.22 | 2.55 | 2.77 | 1.58 |
| `storm_in_a_loop` | **1.19** | **1.14** | **1.14** | **1.04** |
| `storm_in_a_helper` | **1.19** | **1.14** | **1.13** | **1.05** |
| `storm_in_ranges` | **1.29** | **1.23** | **1.21** | **1.07** |
| the same, with each range clipped to the grid | **2.25** | **2.03** | **1.91** | **1.30** |

Left to itself LLVM peeled only the first five of the 15 turns, and the plain loop took 1.35 times the
spread on 46^3 and 1.58 on 6^3. It is now told to unroll them.

## Telling the user

Compiling gives a `SpeedWarning` at an `emit` that a loop logs one transition at a time, and at one that
only its brackets keep from being a spread, such as `w * miss * obs.ex`. A weight that is not a product
gives none in a plain `nearby` loop, since the user could do nothing about it. Nor does a reach of under
25 cells.

Values of over 2^51 quanta also take a slow path. That depends on the data, so the compiler cannot
report it, and nodes do not yet.

## What went wrong

Inlining first looked at every call in a loop as if its target were a global, and refused any model with a
comprehension or a lambda there. The tests of loops all passed. Random models found it within twenty.

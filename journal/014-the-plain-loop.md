# 14. A plain loop fills a box

Status: current

**Problem.** Most triggers will be `for k, j, i in nearby(obs): ... emit(k, j, i, ...)`, and not a
spread. That cost six times as much, since each transition was given a header and an address, was
checked against the reach, and was then read back and added alone
([10](010-the-host-folds.md)).

**Choice.** When the compiler can prove that an emit goes at most once to each turn's own cell, the
module stores only its values, in a dense box. The host adds the box a row at a time, in whole cache
lines, as it does a spread. Each emit has a box of its own, so a refused value still cites its line.
A cell that an `if` passes over holds zeros. The user's arithmetic is untouched.

`cargo run --release -p stratus-kernel --example speed -- NAME`, before and after ec57c4b.
Nanoseconds a transition for the whole step, by the thread's processor time: the best of four runs
on a 32-core Xeon VM **at a load of over 500**, where a figure can be a third too high.

| model | 6^3 | 16^3 | 46^3 | whole grid |
|---|---|---|---|---|
| `storm_in_a_loop`, 5 fields | 15.6 → **9.4** | 12.5 → **5.6** | 11.5 → **4.7** | 10.1 → **3.5** |
| `bell`, `1 / (1 + d²)`, 2 fields | 12.2 → **6.7** | 8.9 → **4.0** | 8.0 → **3.3** | 7.1 → **2.5** |
| `barnes`, `exp` within a sphere | 19.1 → **14.1** | 15.4 → **10.4** | 20.4 → **9.1** | 18.0 → **8.1** |
| `storm`, a spread | 4.9 → 5.0 | 2.6 → 2.7 | 2.0 → 2.0 | 1.6 → 1.6 |

The figures below are for the whole grid, unless they say otherwise.

## Add first, check after

The quick fold needs a bound on the values, and a pass to find one would read the box twice. So the
host sums their squares as it adds them, one instruction a line, which also catches a NaN. If the
sum is too large it subtracts the same numbers again, which is exact modulo 2^64, and hands the box
to the careful path. That path alone decides whether a step fails.

## Two compilers in a row

The first box gave 4.8 for the storm, with more than half of the time in the module, though LLVM's
output had just five products and five stores for a cell. The machine code showed why. A test before
each turn kept it within the block, and Cranelift puts a pure value where it is used: so it worked
out the window along z again behind each of the 25 tests of a plane.

| remedy | `storm_in_a_loop` | |
|---|---|---|
| turn Cranelift's optimiser off | 4.1 | but the spread was 4 to 6% slower on small blocks |
| no tests: a turn beyond the row's end repeats the one at the end | **3.6** | kept |

Repeating is safe for just the loops that may be clipped ([11](011-the-cost-of-gathering.md)), and
the user's code never sees a cell that is off the grid. It is not done where every emit is under an
`if`: such a row is in pieces anyway, and `barnes` on 6^3 went from 15 to 23.

## `exp`

A third of `barnes` was `libm::exp`, apart from the call out of the module. `late.ll` now has the
same arithmetic with no unpredictable branch, which took 12.0 to 9.3. `tests/exponential.rs` holds it
to the library's bits, round every place where either changes its method.

## Tried, and not kept

- **Vectors in the module.** The guess was that storing pairs would halve the stores. By hand it was
  slower (5.3 against 4.9), and with LLVM's threshold lowered until it vectorised, the same (3.4
  against 3.5). Turning off its strength reduction gave nothing that could be told from noise.
- **A log of 4 KB**, to leave more of the first-level cache: 2 to 10% for the loops. It triples the
  spread's calls to the host, and the noise was too great to show that this costs nothing.
- **A common factor**, with one weight for a cell and the host multiplying. It was not built. A
  module that stores only the weight, and so gives wrong answers, shows the most to be had: 3.5 to
  2.4 for the storm, which has `emit.spread` for that, and 2.5 to 2.3 for `bell`. It would take
  another record, a proof that the other factors are constant, and a permute that only AVX-512 has.

## What is left

`Min`, `Max`, `Ordered` and quanta that are not powers of two still go one transition at a time. A
box costs the same however empty it is, so a loop that emits to few of its cells should have a
smaller reach.

A new kind of record also made plain that a compiler and a node could disagree about the contract
and show it only as a trap. A module now carries the contract's version in a custom section, and a
node refuses any other with advice.

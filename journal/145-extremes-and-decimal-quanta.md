# 145. Vector loops for `Min`, `Max` and decimal quanta

Status: replaced by 251

**Problem.** Only a model whose every field was a `Sum` with a power of two as its quantum had a vector
loop. One `Max` field, or `quantum=1e-7`, sent every field one transition at a time, and made the
trigger 12 to 19 times slower.

**Spreads.** In a group ([143](143-folding-spreads-together.md)) a vector holds one field, so each kind
of field simply has its own arithmetic. Such a model sends every spread through a run.

- A decimal quantum needs the correctly rounded quotient, or a value near a tie would change. The
  divisor is constant, so four multiplications replace the division: the inverse in two parts gives a
  quotient within one unit in the last place, and one correction by the exact remainder rounds it
  (Markstein's theorem). A test compares it with division on both sides of ties of every size.
- An extreme is a floating-point maximum, with two more operations to put -0.0 below 0.0. A field that
  was left out is a NaN, which the maximum ignores. `Min` is the `Max` of the negated values.

**Boxes.** A box has the ring's layout, with fields side by side. `fold/mixed_boxes.rs` folds each lane
both as a sum and as an extreme, and masks one away. It checks the box first, because a maximum cannot
be taken back. The compiler now makes boxes for these models, and its warning about them is gone.

Time of a step, as a multiple of the same model with five plain sums and a reach of 2, on a busy
32-core Xeon VM. The loop's weight is not separable. The figures vary by about a fifth.

| | before | AVX-512 | AVX2 |
|---|---|---|---|
| spread, 3 observations a cell: one `Max` | 12 to 19 | 1.2 | not timed |
| the same: `quantum=1e-7` | 12 to 19 | 1.4 | not timed |
| spread, 0.03 observations a cell: one `Max` | not timed | 2.5 | 2.8 |
| loop, dense: one `Max` | about 7 | 2.2 | 1.9 |
| loop, dense: `quantum=1e-7` | about 7 | 2.8 | 2.9 |

A lone spread costs more because it fills and empties a whole run.

**What went wrong.** Twice, branch-free plain Rust on arrays of eight lanes was left partly or wholly
scalar. The check of a box was 57% of its fold until it was split into two loops with one kind of
arithmetic each. Merging a run's extremes made sparse spreads 5 times slower than sums until it was
written with intrinsics. Delivering such totals to the aggregate was scalar too, and no longer is.

**Left.** Single emits, as from a loop with a `break`, still go one field at a time in these models.

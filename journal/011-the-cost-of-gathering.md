# 11. What gathering costs

Status: current

**Problem.** A block is given every observation that can reach it, so that no totals cross a border.
An observation near a border is therefore triggered by up to eight blocks, or more if they are thin.
With a reach of 2, a block of `n` cells a side triggers `((n + 4) / n)^3` times its own observations.

**What is not repeated.** A spread is clipped to the block before it is added, so each transition is
folded once in the whole cluster. What is repeated is sorting the row, interpolating, and the
fifteen weights.

`cargo run --release -p stratus-kernel --example speed [-- storm_in_a_loop]`, with 6 observations a
cell, on a 32-core Xeon VM at a load of 110 to 200. Nanoseconds for each of the block's own
transitions: the best of eight runs for the spread, and one run for the loop.

| block | observations triggered | spread | against the whole | `nearby` loop |
|---|---|---|---|---|
| the whole grid, 46^3 | 1 | 1.6 | 1 | 9.7 |
| 46^3 | 1.28 | 2.0 | 1.26 | 11.1 |
| 16^3 | 1.95 | 2.5 | 1.56 | 12.4 |
| 6^3 | 4.63 | 4.8 | 2.98 | 15.3 |

(The whole grid is flattered by 5%, the share of its transitions that fall off its edges.) An
observation from outside costs a little over half of one from inside. So blocks of 16^3 and up are
cheap, and below that it is better to divide a block's observations into shards than to halve it.

## Clipping a user's loop

A `nearby` loop is the user's code, and skipping turns is right only if nothing can tell. The
compiler clips a loop to the block when Numba's liveness analysis shows that no variable outlives a
turn, every emit goes to the turn's own cell, nothing but a `raise` leaves early, and the trigger
allocates nothing. A turn that raises is still run by the block that holds its cell, so the cluster
fails when the reference does. Any other loop runs whole, and the host drops what falls outside.

Ordered models are never clipped. Round a thin periodic axis one observation can reach a cell twice,
and only a count of *all* its emits orders those two the same way in every layout.

The analysis reads bytecode, not source. Rewriting the syntax tree would have been easier, but a
function typed at a prompt has no source, and would have compiled to other bytes than the same one in
a file. `carrying` in `tests/model/specimens.py` has a loop for each reason not to clip.

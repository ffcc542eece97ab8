# 251. The sandbox keeps one general fold

Status: current

**Problem.** With [formulas](250-formulas.md), the kernel had 10,900 lines and two complete sets of vector loops. The
sandbox had a loop for single spreads, groups of spreads with a row buffer ([143](143-folding-spreads-together.md)), boxes of
sums, boxes with extremes ([145](145-extremes-and-decimal-quanta.md)) and points, on three implementations of a vector trait.
Most of that served models that now take the fast path.

**Choice.** Every record is a box of values, and one function folds it (`sandbox/fold/lanes.rs`). It checks the whole box,
and then adds it eight lanes at a time, in plain Rust that the compiler vectorises. A box that fails the check is added one
value at a time. The running bound on all totals is gone: once any sum reaches 2^62, the rest of the step is added singly.
The host's interpolation and the staging of rows lost their special cases too. At 73de002 the crate had 7,986 lines, comments included.

Time of a dense step in the sandbox, over that of the specialised loops. Both ran at once on the same cores of an EPYC, with
`cargo run --release -p stratus-kernel --example speed -- NAME`.

| | `bell` (a box) | `barnes` (a box) | `storm` with `STRATUS_VECTORS=none` (a spread) |
|---|---|---|---|
| check each vector, and add it at once (7f67797) | 1.9 | 1.3 | 7 to 9 |
| **check the box, and then add it** | **1.3** | **1.15** | **3.6 to 4.9** |

**The price.** A loop whose weight is not a product is up to a third slower than in 0.1. A spread that cannot take the fast
path is about four times slower, and so is `stratus.reference` for the storm. The common reason is an aggregate with a
stencil, so in that case dense blocks still use the trigger's formula. A reach of over 3 along x pays in full.

**Wrong guesses.**

- One pass looked cheaper than two. But a test of eight lanes and a branch for each vector cost more than the fold itself.
- A select written as `if` on floats stayed scalar. With masks on the bits, it vectorised.

`Ordered` fields keep their own store ([146](146-ordering-transitions.md)), since nothing else can serve them.

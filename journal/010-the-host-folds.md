# 10. The module computes; the host folds

Status: current

**Problem.** The main job adds 375 million transitions an iteration, each of five exactly rounded
values. WebAssembly makes a user's code safe and gives every processor the same bits, but its vectors
hold two numbers, and it cannot convert a vector of floats to 64-bit integers.

**Choice.** The module never sees a total. Its trigger appends what it emits to a 12 KB log, and Rust
folds the log. `emit.spread` writes one record, of 5 values and 15 weights, for all 125 cells. So the
hottest loop is native, and rounding, overflow, `Min`, `Max` and ordered lists are written once, in
Rust, not generated for each model.

`cargo run --release -p stratus-kernel --example speed [-- storm_in_a_loop]`. Nanoseconds a transition
for the whole step (sorting, triggering, folding and aggregating), on a 46^3 grid with 6 observations
a cell. They are the fastest step's processor time on a 32-core 2.3 GHz Xeon VM **at a load of 50 to
200**, where one program varied by half from run to run. Take ratios from them, and measure again.

| version | ns |
|---|---|
| one transition at a time, every field checked alone | 27 |
| `spread` in plain Rust over aligned cache lines, left to the vectoriser (removed by 71e8183) | 4.7 |
| the same with up to four lines' weights in registers: AVX2; AVX-512 permutes and rounding | 3.6; 1.8 |
| less set-up for each record (b3a5784) | **1.6** |
| the storm as a `nearby` loop of single emits: at first; with runs of records folded together | 30; 12.7 |
| that loop with one latch, so that LLVM unrolls its rows | **9.7** |

A row of a spread is 25 lanes, which at any offset touches exactly four cache lines. Adding whole
lines, with zero weights on the lanes that stick out, needs no masks and no rim of ghost cells.

**The price** is the last row. A single emit is written and then read back, about a hundred
instructions in all. A prototype that added inside the module was faster at that, though slower at
`spread`. [14](014-the-plain-loop.md) closes that gap, with a record for a whole loop.

## The sweep

A step sorts its observations by cell and takes one plane at a time, so five planes of totals and
four of state exist at once. After a block of 315,000 cells a thread holds 1.9 MB; that block's
totals alone would be 12.6 MB. Loading a model takes 6 ms and 0.7 MB. A cell with no observations
costs 6.8 ns, and one in the calm 14 ns.

The guess was that the ring would also be faster, by staying in the second-level cache. It made no
difference that could be measured (17.9 ns a calm cell, against 17.4 with all planes open), on a
processor whose third level holds 260 MB. It stays for the memory, and because it bounds an ordered
model's lists to a few planes.

## What went wrong

- The first row was not meant to be measured. `serde_json` by default parsed 2^-24 one bit off, so
  the quantum was no power of two and the fast loop was never taken. **Every digest of the vectors
  still matched.** Only the timing showed it. The workspace now sets `float_roundtrip`, and a test
  checks the quantum's bits.
- Sorting is a tenth of a dense step. A special case for float32 positions moved that from 11% to
  10%, and was dropped. The same rows are sorted in each of 50 iterations; keeping the order would
  save the rest, but would give a pure step a cache.
- LLVM narrows a pair of floats in one instruction only from one exact pattern, which its own
  optimiser destroys. That function is now linked in after optimising (`late.ll`).

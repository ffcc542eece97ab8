# 143. Fold the spreads of one cell together

Status: replaced by 251

**Problem.** Folding transitions took 20 of the 75 to 85 processor seconds of a stand-in cycle, where
the whole of the C yardstick takes 14.4. A vector of the ring holds several fields of a cell, so each
lane computed its own weight. That is 4 vector operations with AVX-512 and 5 with AVX2, plus a load and
a store, on rows of 25 lanes that are padded to 32 or 28.

| for one storm observation | AVX-512 | AVX2 |
|---|---|---|
| vector operations before (counted) | 425 | 900 |
| now, in a group | 260 | 520 |

**Choice.** Four fifths of the observations share their cell with about five others. Up to eight
spreads of one cell form a *group* (`fold/groups.rs`), and a vector holds one field of several cells.

- A vector of weights is computed once and serves every field: 3.2 operations for each vector of values.
- Totals are loaded and stored once for the group.
- Adding 1.5 x 2^52 rounds a value, and leaves the constant's own bits in the sum. Every second value is
  subtracted from the constant instead, so those bits cancel for nothing. Ties to even are symmetric.
- A face of 5 x 5 cells is whole vectors and one row more. That row gets vectors along x, so 125 lanes of
  128 are used. Every odd square leaves exactly one row.
- One bound covers the group. If it fails, each spread is tried alone, and then one transition at a time,
  so the failures and their order are as before.

The ring's layout did not change. Groups that follow each other along x add to a small buffer, a *run*
(`fold/runs.rs`), which is transposed into the ring at 125 lanes a cell. A run starts at a cell with six
observations and goes on through cells with two. Other spreads go straight to the ring as before.

## Measurements

Milliseconds for a whole storm step, which includes the trigger and the aggregate. Each is the fastest
step's processor time on a busy 32-core Xeon VM; that repeats to 1%, where the mean varies twofold. The
harness is `cargo run --release -p stratus-kernel --example speed` with smaller blocks, and with the
detection of AVX-512 turned off for the AVX2 columns. **Nothing here was timed on an AMD processor.**

| 12 x 16 x 46 cells, 6 observations a cell | AVX-512 | AVX2 |
|---|---|---|
| before | 7.85 | 11.3 |
| all 125 weights of each spread stored to memory; a scalar loop empties the run | 8.96 | 10.2 |
| the same, with a transposition, and statistics as a vector | 8.23 | 9.5 |
| weights in registers, the fields in the inner loop | 7.86 | 10.2 |
| **and one pass with fixed-size loads to check and stage a spread** | **7.1** | **8.4** |

| other blocks, before and after | AVX-512 | AVX2 |
|---|---|---|
| 16^3 in the storm, with the observations round it | 6.06, 6.01 | 8.23, 6.76 |
| 1.5 observations a cell | 2.10, 2.21 | 2.96, 3.01 |
| the calm, 20 x 90 x 70 | 1.79, 1.81 | 2.06, 2.10 |

By `perf`'s shares, the fold of a dense observation went from about 95 to 80 ns with AVX-512, and from
about 160 to 100 with AVX2. The three rejected versions were steps towards the last, and were not committed.

In one stand-in cycle on 8 nodes afterwards, at a load average of 70, the fold took about 19 of 80
processor seconds. That load can double every time, and the old commit was not run beside it, so the
gain for a whole cycle is unmeasured. Lone spreads took about 6 of the 19, and their samples fall on
the loads of the ring. Prefetching those lines is the next thing to try.

## Wrong guesses

- Counting operations promised 40%, and the first version was 14% *slower* with AVX-512. Its inner loop
  ran at the predicted speed, but was only 44% of the time. The old loop had hidden its scalar work
  (parsing, bounds, statistics) behind a long stream of vector work. Split into phases, that work shows.
- Storing the weights cost 16 ns an observation, not 5: a face is 25 words, so most stores cross a line.
- `array::map` and `zip` were sometimes not inlined into a function with `target_feature`. Look for
  `call` in `perf annotate` after any change to these loops.
- Starting a run at four observations made a density of 1.5 slower by 9%, since a run of one cell pays
  for five faces. At six the loss is 5% with AVX-512 and 2% with AVX2.

## Not tried

- The yardstick's bracket, two fused multiply-adds in place of three operations. AMD processors have two
  pipes that multiply and two more that add, so there it should take 1 cycle where ours takes 0.75.
- A fused multiply-add for a value that is a power of two, such as `weight=1`. It is exact, and would
  remove one operation in sixteen.

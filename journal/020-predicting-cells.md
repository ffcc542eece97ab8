# 20. Fewer bytes to flush: predict each value from its own past

Status: replaced by 156

**Problem.** Flushing two copies of the state takes 0.26 s an iteration at stand-in size, against
0.04 s of arithmetic spread over 32 cores. Only writing fewer bytes can beat that floor, and on
one-core machines the coding competes with the arithmetic (17 ns a value), so it has to be cheap.

**Data.** Two cycles (100 iterations) of the storm job at the stand-in's density of observations,
with noise, from a sheared initial flow. Two blocks of 50 x 32 x 32 cells: one *calm*, as 98% of the
grid is, and one in the *storm*. The tables average every eighth iteration. Times are from one core
of a busy 32-core Xeon VM.

## General compressors do not get there

Bits a value, of 32. The time is for the compressor alone, on the calm block.

| | calm | storm | ns a value |
|---|---|---|---|
| lz4 | 32.1 | 32.1 | 4.8 |
| bytes shuffled, zstd -1 | 23.6 | 24.8 | 6.4 |
| pco | 21.4 | 22.5 | 45 |
| XOR with the last iteration, shuffled, zstd -1 | 17.3 | 20.1 | 8.7 |

## The first guess was wrong twice

The guess was that third differences of the bit patterns, bit-packed in the usual SIMD groups of
128, would leave 4 to 6 bits. The *average* residual is that small. But a group is as wide as its
worst member, and values near zero, whose last bit is worth little, turn up in most groups.

| predictor | calm: mean residual | groups of 8 | of 128 | storm: mean | of 8 | of 128 |
|---|---|---|---|---|---|---|
| last value | 12.7 | 16.8 | 19.3 | 16.4 | 18.4 | 20.6 |
| second difference of bits | 7.7 | 11.8 | 15.5 | 13.0 | 15.2 | 18.3 |
| third difference of bits | 4.3 | 8.0 | 12.9 | 10.6 | 13.1 | 17.6 |
| **geometric, in floats** | 2.1 | **4.9** | 8.4 | 8.9 | **11.9** | 14.5 |
| the neighbour along x (no past) | 18.6 | 22.3 | 24.2 | 19.9 | 23.3 | 25.7 |

So groups are of 8, at half a bit a value for their widths. Groups of 256 with a bitmap of
exceptions came out within 0.6 bits of that, and need a search for each group's width.

The second surprise was the predictor. A relaxation converges geometrically, so a cell's next change
is its last change times the ratio of its last two. That needs three past iterations and did nearly
as well as a cubic through four (4.1 against 3.7 bits, calm, iteration 25). It needs floats, which
are safe for the *guess*: IEEE arithmetic is the same everywhere once NaN is excluded, and the
residual is still a difference of bit patterns. Each tile of 512 cells picks the best of constant,
linear, quadratic and geometric from a sample, so models that do not converge are served too.

An entropy coder on the same residuals saves little for its time: zstd -1 gives 4.3 bits for 6.5 ns
more, pco 3.7 bits for 17 ns, and lz4 is worse than packing, at 6.6.

## What was built

`cargo run --release -p stratus-codec --example measure -- CHAIN FILE...`, on all 100 iterations. A
chain starts with a raw record and warms up over the next two. Best of three, data not in cache.

| chain | calm, bits | storm, bits | encode, ns a value | decode, ns a value | decoding a whole chain |
|---|---|---|---|---|---|
| 10 | 9.0 | 14.9 | 2.0 | 1.1 | 11 ns a value |
| 25 | 6.1 | 13.0 | 2.1 | 1.3 | 32 ns a value |
| 100 | 4.8 | 12.2 | 2.5 | 1.4 | 140 ns a value |

A chain of 25 writes a fifth of the bytes for an eighth of the arithmetic's time. Rebuilding a block
from the end of one costs two iterations' arithmetic. The hope of under 1 ns was not met on this
machine: the loops are vectorised, and prediction waits for the four arrays that it reads.

**Not built: a spatial predictor for records with no past.** It would shorten them from 32 bits to
22, which is 0.4 bits a value over a chain of 25. That does not pay for losing the raw form, which
is written, sent and read with no copy.

# 156. A predictor that is fitted to each tile

Status: current, and extended by 1561 and 1580

**Problem.** On one-core machines each byte on the wire costs about 6 ns at each end, and copies of
records were the largest part of the 1.2 GB that a node received in a cycle. A prototype in C showed
that a fitted linear recurrence takes 1.75 bytes a cell where [entry 81](081-a-fifth-fewer-bytes.md)'s
predictor takes 2.45. The new codec had to be no slower, and to give the same bits on every processor.

**Data.** The second cycle of the job on a grid of 50 x 180 x 280: a calm block of 50 x 45 x 70 cells,
and a block of 50 x 24 x 24 in the storm. Times are from a busy 32-core Xeon VM.

## The predictor

The next change of a value is a weighted sum of its last four. The encoder fits the weights for each
field of each tile of 4,096 cells, by least squares on 64 cells, and sends them. So a decoder only
multiplies and adds, with no fused operations, and the fit can change without changing the format.

Bits a value at iteration 20, worked out with NumPy:

| | calm | storm |
|---|---|---|
| **order 4, plain least squares** | **2.30** | **4.35** |
| order 4, weighted by 1 / (value² + 0.1), as in the prototype | 2.29 | 4.44 |
| order 4, weighted by the last bit's worth | 2.74 | 4.54 |
| order 4, reweighted by the first fit's errors | 2.42 | 4.39 |
| order 3, reweighted | 2.69 | 6.72 |
| order 6, reweighted | 2.07 | 3.71 |

We expected weighting to win, since the cost of an error is its logarithm. It lost: errors have one
absolute size, and weights only throw samples away. Plain least squares can be misled by a few erratic
cells, so a tile that is left with over 4 bits a value also tries a fit with every cell scaled alike.

Order 6 was not built. The encoder already waits for memory, and it would read two more states.

## The code

Since errors have one absolute size, the width of a residual follows from the exponent of its guess,
which the decoder knows. One number for each field of a tile (2.30 bits, calm) beats a width for each
64 values (2.41), and needs no search for each group.

The prototype packs bit planes with `pext` and `pdep`, which take hundreds of cycles on AMD processors
before Zen 3, and do not exist on ARM. Instead 32 lanes each keep a stack of bits, and spill 16 at a
time through a byte shuffle. That needs no transposition, and works for any number of fields. It costs
128 bytes a record, and at least a bit a value unless the whole tile is unchanged; the old code's floor
was half a bit.

## Result

`cargo run --release -p stratus-codec --example measure -- PLANES COPIES FILE...` gives the bytes. For
the times, both codecs took turns on blocks in one process, with the node's allocator, and with only the
newest state in the cache. They are ranges over three runs.

| | before | after |
|---|---|---|
| calm chain, bytes a cell | 2.55 | 1.71 |
| storm chain, bytes a cell | 6.27 | 3.15 |
| encoding calm cells with AVX2, ns a cell | 8.8 to 9.2 | 8.5 to 9.7 |
| encoding calm cells with AVX-512, ns a cell | 7.8 to 8.5 | 8.1 to 9.3 |
| decoding a calm chain with AVX2, ns a cell and record | 3.8 | 5.7 |
| decoding a calm chain with AVX-512, ns a cell and record | 3.0 | 5.0 |

So encoding takes the same time with AVX2 and a tenth more with AVX-512, which the packer does not use.
**Decoding takes half as long again**, which a takeover and a read of a second copy pay. A processor
without AVX2 uses the scalar packer, which was not timed.

The first version was 1.4 times slower than the old one. What closed the gap:

- The encoder reads four states from memory, where it read two. Prefetching them in bursts only moved
  the wait. They are now prefetched from inside the packing loop, so that waiting and packing overlap.
- Prefetching a whole tile ahead, for the sake of the fit, was a tenth slower than 1 KB ahead.
- With 16 lanes the decoder waited for each refill. It has 32.
- Rust 1.95 compiles a vector shift by a variable count to four instructions, so those are in assembly.

Tiles of 8,192 cells made no difference that we could measure.

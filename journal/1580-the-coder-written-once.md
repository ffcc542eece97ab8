# 1580. The coder keeps its lanes, and is written once

Status: current

**Problem.** Records and halos took 7.3 of a stand-in cycle's 57 processor seconds, against an estimated floor of 1.
The packer was written three times, and its decoder did not use AVX-512.

**Method.** The second cycle of the job, in [entry 156](156-a-fitted-recurrence.md)'s calm and storm blocks, and a halo of
50 x 45 x 3 cells. Old and new code took turns in one process, on blocks that were not cached. Figures are medians, in
ns a cell. The 32-core Zen 5 VM had a load average of 40, and one build's times varied twofold between minutes, so only
the two figures of a pair can be compared. AVX2 was forced on the same processor.

## The roofline

| ns a cell | |
|---|---|
| reading one old state from memory, on one core | 0.97 |
| updating one in place | 1.28 |
| predicting from four cached states, in C intrinsics | 0.69 to 0.83 |
| the same, and sorting the residuals' bits into lists | 1.16 to 1.47 |

A calm record reads three states that are not cached. So it takes 3 ns unless the step hides that wait, and about 1.5
if it does. The floor of 1 s was for records of inputs, and does not hold for these.

## Fewer passes over memory

Bytes a cell of a record in mid-chain, with NumPy and the codec's own code.

| ages of the states that are read | calm | storm |
|---|---|---|
| 1, 2, 3, 4, 5 | 1.03 | 2.10 |
| 1, 2, 4, 5 (today's calm records) | 1.04 | 2.98 |
| 1, 2, 3, 4 | 1.20 | 2.80 |
| 1, 2, 3 | 1.46 | 4.22 |
| 1, 3, 5 | 1.69 | 4.93 |
| 1, and the last three multiples of 3 | 0.91 | 3.80 |

We guessed that rounding noise dominates, so that three states far apart would serve. They are worse: the third
difference is signal. A narrow history that holds it needs about 6 bytes a value, updated in place. That would save 1 ns
of 3, spend some of it on unpacking, and move as many bytes through the memory's bus. It would also be a second kind of
cached value. **Not built.** Three plain states are the small form. The last row saves 12% of the bytes and one state, but
needs a history of ten iterations with gaps in it, and was not built either.

## Two packers

**Bit planes** (commit c3b9a3b9) store the first bit of 64 codes as a comparison's mask, and move the longer codes
together with one byte-wise `compress`. We counted a third fewer vector instructions, and expected that gain. Checks of
bounds and the passes over the planes took it back, and AVX2 has to emulate each `compress` with eight shuffles.

**Lanes** keep the format. A row whose codes are all shorter than 16 bits is packed in 16-bit lanes. A prediction sums
only the terms that it has, and the decoder predicts, unpacks and corrects in one loop.

| old, then new | bit planes, AVX-512 | bit planes, AVX2 | **lanes, AVX-512** | **lanes, AVX2** |
|---|---|---|---|---|
| encode, calm | 3.8, 3.4 | 5.2, 6.4 | 4.9, 4.1 | 6.8, 7.1 |
| encode, storm | 4.8, 4.3 | 6.2, 8.4 | 6.4, 5.6 | 7.6, 8.2 |
| encode, first difference | 4.8, 4.1 | 7.9, 10.0 | 5.9, 5.9 | 8.8, 11.5 |
| encode, halo | 6.3, 4.6 | 7.9, 7.8 | 7.5, 6.4 | 9.4, 9.7 |
| decode, calm | 7.0, 6.0 | 7.5, 9.2 | 10.2, 5.7 | 11.1, 8.4 |
| decode, storm | 6.5, 7.1 | 6.4, 12.4 | 9.0, 6.3 | 7.9, 8.2 |
| decode, halo | 7.2, 6.8 | 6.9, 10.0 | 8.1, 6.0 | 8.6, 8.6 |

Lanes won. Bit planes also needed a second decoder for old records, which took 85 ns a cell. A thinned tile now stores
three weights and not four, which saves 0.6% of a calm record.

## What else failed

- **Prefetching the past during the step** (commit a41761fe) moved the wait. In two cycles of one share on two nodes, coding
  took 1.8, 1.9, 1.7 and 2.0 processor seconds with it, and 2.0, 2.4, 2.5 and 2.3 without. But whole steps took 16.3, 17.5,
  16.7 and 17.0, against 14.9, 16.7, 17.0 and 15.9. The kernel's lead of 12 KiB was not tuned for it.
- Inlining everything for four instruction sets, four types and three numbers of terms took four minutes to compile. Only
  float32 now has short sums, SSE4.2 is left out, and so are the crate's line tables. That takes 25 s.
- Plain loops for the compiler to vectorise were slower than the old code (5.4 against 4.7). It kept their arrays in memory,
  and tested for overlap in every row. The arithmetic now uses the vectors of `fearless_simd`, which also gives ARM its NEON.
  That library uses AVX-512 only from Ice Lake on, so Skylake takes the AVX2 code.
- Predicting 16 rows and then packing them left the memory idle during the packing.
- Without prefetching, encoding took a third longer. Huge pages changed nothing.
- Fitting predictors half as often cost the storm and halos 3% more bytes. Twice the samples saved 1%.

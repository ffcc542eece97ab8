# 12101. A checksum with weights

Status: current. It replaces the plain sum of [9600](9600-checksums-that-follow-a-step.md).

**Problem.** An outside check flipped up to three bits on one node, and wrong cells were committed: the same bit had flipped in opposite ways in two words. The 27 zones of a seal need a checksum whose parts add up in any order, which a CRC does not give cheaply.

**Rule.** Word `i` has the weight `2i + 1`, and the sum has 64 bits. A flip changes the sum by a power of two times an odd number that no other word has, so two flips cannot cancel. In 32 bits two flipped signs always would, whatever the weights. Three flips can cancel, if their bits and places happen to fit.

## The loop

GB/s on one core of a busy AMD EPYC with AVX-512, for runs of three sizes in the cache:

| | 448 B | 1,600 B | 16 KB |
|---|---|---|---|
| the plain sum | 41 | 109 | 163 |
| a multiplication for each word, vectorised by the compiler | 11 | 43 | 76 |
| the same with explicit 64-bit lanes, whose multiplication was slow | 16 | 15 | 13 |
| **sums of running sums, as in Fletcher's checksum** | 34 | 62 | 75 |

The last takes four additions and a shift for each vector. We had meant to multiply the weights by a large odd number too. That does nothing for two flips, and would have ruled this loop out.

## Cost

Microseconds for a block of 16-byte cells with a margin of 3. Each is the best of seven, and the two versions ran in turn, twice.

| | 12 x 45 x 70, in the cache: before | after | 50 x 90 x 70, from memory: before | after |
|---|---|---|---|---|
| sealing it | 8.8, 11.5 | 13.0, 15.3 | 496, 386 | 663, 357 |
| checking all of it | 3.4, 3.9 | 7.2, 7.3 | 371, 271 | 451, 379 |
| copying and checking a face across x | 1.9, 2.9 | 2.1, 3.2 | 146, 113 | 110, 133 |
| checking one cell in the middle | 2.4, 3.3 | 0.7, 0.7 | 320, 360 | 0.9, 1.7 |

A step seals and checks each cell once, so it takes 0.2 to 0.8 ns more for a cell. The main job spends about 44 ns of processor time on one, so we put the cost at 0.5 to 2% of a cycle, before rows and totals.

Whole cycles could not show so little. These are the processor seconds of four nodes for the storm at one share, in turn, on six cores that other work shared:

| | four seeds | mean |
|---|---|---|
| before | 11.7, 10.3, 11.0, 11.0 | 11.0 |
| with the samples of [12100](12100-a-sample-never-clears.md) | 11.2, 13.1, 10.9, 12.5 | 11.9 |
| with those and this checksum | 10.4, 11.0, 12.4, 11.4 | 11.3 |

It was not measured on a quiet machine, or at full size.

## Where it is checked

- **A reader** checks what it takes. The zones would have made a read of one cell sum its whole block, so a seal also has the checksum so far at every 32 KB. A check takes the zones or those marks, whichever reads less.
- **A parcel** was checked whole, once a second, so a flip could be served in between. It now has sums for every 32 rows and keys, which add half a byte to a row. A request checks the rows that it copies, and the keys on which its search depended.
  The test of that found that a flipped key could make the search recurse for ever.
- **An upload** gets its checksum as it enters the cache. Indexing computes the same sum anyway, so the comparison is free.

**Test.** On real nodes, 204 strikes of one to three bits in cells, faces, batches and rows changed no commit and no read, and nobody was named (`STRATUS_FLIPS=34` with `test_flipped_bits.py`).

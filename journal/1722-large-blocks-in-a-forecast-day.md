# 1722. Large blocks in a forecast day

Status: current

**The question for separate machines.** Blocks of 16 MiB take less processor time ([1720](1720-why-cheaper-parts-gained-nothing.md)). Over real links, and
with twins, do they slow a takeover or the readers?

Six machines of eight cores ran two cycles of a forecast day with 48 shares, once with each build. Every check passed. The builds differ in
more than their blocks: the second also has the other changes of 1720 and [1721](1721-records-must-not-evict-the-history.md).

| | 95e7c5ff, blocks of 4 MiB | blocks of 16 MiB |
|---|---|---|
| cycles, s | 44.9, 42.2 | 46.5, 30.7 |
| the median iteration, s | 0.66, 0.49 | 0.46, 0.34 |
| the iteration after the loss, s | 4.9, 4.7 | 8.3, 4.1 |
| processor s | 616, 547 | 643, 454 |
| the median read, s | 0.17 | 0.22 |
| the slowest 1% of reads, s | 1.12 | 1.42 |

Steady iterations took 30% less time, and reads 30% more. One takeover was slower, and one run cannot say why. We kept the large blocks.
If reads are the limit, lower `MAX_LARGE_BLOCK_BYTES` in `crates/planner/src/tiling.rs`.

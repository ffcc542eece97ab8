# 9100. Two bits for most residuals, where the disk has room

Status: current. [10100](10100-a-chain-spends-its-space.md) replaces its margin of 64. It changes [8101](8101-three-states-and-a-quick-coding.md). [9101](9101-what-the-kernel-did-not-gain.md) has the trials in the kernel.

**Problem.** On the lab's machines a calm cell's record took 40% of its time, since busy disks chose five states and the Golomb code.
Three states with bundles took a fifth less time, but for half as many bytes again, and disks stall on bytes ([9301](9301-the-two-bursts-of-writes.md)).

**Method.** `cargo run --release -p stratus-codec --example steps` takes blocks of 100 x 112 x 88 through the kernel, the digest and the coder.
Figures are for iterations 6 to 20. Its data need about 6% more bytes than the benchmark's.

## The roofline

With three states, the residuals of the benchmark's calm cells have an entropy of 1.14 bytes a cell at iteration 20. Of them, 87% are -1, 0 or 1.
A vector of 16 values needs 8 operations to be predicted. The Golomb code adds 37, by hand. The coder also reads 32 bytes a cell from memory, which takes an Ice Lake core 3.2 ns.

## The options

These are bytes a cell from NumPy, at iteration 25 of the benchmark's data, without headers.

| code | operations a vector, by hand | ages 1, 2, 3 | ages 1, 2, 4, 5 |
|---|---|---|---|
| Golomb, with the best width for each field | 45 | 1.19 | 0.97 |
| unary digits for 0, 1 and -1, and Golomb for the rest | 17 | 1.22 | 0.98 |
| **the sieve:** two bits for those, and Golomb for the rest | 14 | 1.27 | 1.09 |
| the same, with a reweighted fit | 14 | 1.24 | 1.09 |

Four vectors of residuals are saturated to one vector of bytes, so a digit costs a quarter of an operation. One compression lists the other residuals.
Unary digits need `pext`, which is slow on Zen 2 and missing on ARM, or a second stack of bits. That would save 4%, and was not built.

## What each change gained

The question for separate machines: what does a calm cell cost on the lab's processors with all cores busy, and which prefetches help there? Each core ran the variants in a random order, as processes.
Six Zen 3 machines (AVX2) did so for 170 s, and twelve Zen 4 for 50 s. The standard error is at most 0.2 ns. The first two rows' build used the system's allocator, and its kernel took as long.

| ns a calm cell, with the coding's part | Zen 3 | Zen 4 | bytes |
|---|---|---|---|
| five states, Golomb: the lab before | 19.5 (7.8) | 17.8 (7.1) | 1.07 |
| three states, bundles: idle disks before | 16.4 (4.7) | | 1.59 |
| three states, sieve | 15.8 (4.2) | 15.6 (5.1) | 1.41 |
| and it prefetches 4 KB ahead into the second-level cache, not 2 KB into the first | **15.7** (4.2) | 14.0 (3.6) | 1.41 |
| and the sparse fold prefetches both older states, with AVX-512 only | 16.3 with AVX2 | **13.3** (2.8) | 1.41 |

On the busy Ice Lake, in separate rounds, the first row took 21.5 (7.1) and the third 17.6 (4.6). The last row's prefetches gained about 3% there.
With five states the sieve took 20.1 (6.0), for 1.19 bytes. With three, the Golomb code took 19.6 (5.5), for 1.36 bytes.

So a calm cell takes a fifth to a quarter less time, and two states fewer. **The price is 30% more bytes for such a record.**
A cycle's first records and its anchor grow little, so by our count a calm cell's cycle has a fifth more. Records that cross a slow link keep five states.

## On fifty machines the disks had no room for it

One forecast day at full size on Zen 4, with the fourth row and much else (f863eef8), against the day of [8000](8000-where-a-full-cycles-time-goes.md) on other machines of that kind:

| | before | after |
|---|---|---|
| a node's steps, processor s | 105 to 113 | 97 to 101, with the new checksums and 98% twins |
| flushed, GB | 360 to 370 | 384, 404, 434, 533, 497 |
| cycles, s | 39.9, 31.4, 34.9, 40.3, 36.2 | 28.0, 41.0, 46.5, 48.8, 49.9 |

The leader shortened the chains from the third cycle on, and three disks of 20 GB ran full in the fifth. A chain that a lease kept and new plans added bytes too, so the records' part in that is not known.
**We had taken bytes for cheap once more.** So records are now sieved, bundled and shallow only if a disk could hold the node's share of the state 64 times, and chains have their full length.
These disks hold it 31 times. They get the first row's records again, and keep only the fold's prefetches, whose gain there was not measured. The figure of 64 is a margin, and no size near it was tried.
A slow disk with room gets the larger records, which the rule about busy disks had prevented. That was not tried either.

## Wide residuals

The first three iterations of a cycle, anchors and the storm are too wide for the sieve. These are from the Ice Lake.

| states | Golomb, ns | bytes | bundles, ns | bytes |
|---|---|---|---|---|
| 1 | 11.7 | 7.97 | 6.1 | 8.23 |
| 2 | 8.7 | 3.97 | 4.2 | 4.31 |

Bundles take half the time for 3 to 9% more bytes. But one erratic value widens seven others, and then they are far longer. So all three codes win somewhere, and none was deleted.
The encoder codes one tile in 64 both ways, and uses bundles while they cost at most 15% more. The rule about busy disks is deleted.

## Wrong guesses

- **We counted a third of the operations, and the first version took as long as bundles.** A `Vec::push` on its rare path made the compiler spill in the loop, and the rest is the wait for memory.
- We expected the Golomb code with three states to win outright. It is 4% shorter than the sieve, and its coding takes about a fifth longer on the Ice Lake.
- Prefetches from the fold had gained nothing on the Ice Lake ([8100](8100-a-step-writes-over-its-oldest-state.md)), and gain nothing on Zen 3. Zen 4 is quick enough to wait for memory, so each processor had to be tried.
- The first example used the system's allocator, whose buffers are not aligned to lines. The node's are.

## In a whole job

`perf` on `--nodes 8 --shares 2 --cycles 2`, on four busy cores of the Ice Lake, with the sieve. Half of the cells had twins. These are shares of the nodes' time.

| part | % |
|---|---|
| trigger, fold and aggregate | 36 |
| coding records, with their fits | 6 |
| digest | 1.5 |
| checksums of inputs and of new cells | 5 |
| the steps' copies and clearing | 2.5 |
| the steps' page faults and interrupts | 3 |
| the protocol's thread: cutting, coding and decoding halos | 6 |
| the same: the system, TLS and copies | 10 |
| the same: all else, of which no function has 0.3% | 15 |
| consensus, its log and writes | 9 |

The kernel is only a third of that job, so **no step can bring it to 0.6 of 7741e765's processor time.**
The checksums are a tenth of the steps. Half of that is the old cells and their neighbours' faces, of which a calm step would not read most.
Summing the fixed totals plane by plane, while they are in the cache, saved under 0.5% of the steps, and was not kept.

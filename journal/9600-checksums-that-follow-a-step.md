# 9600. Checksums that follow a step

Status: current, but [12101](12101-a-checksum-with-weights.md) replaces its plain sum. It builds the last paragraph of [8100](8100-a-step-writes-over-its-oldest-state.md). [10200](10200-checks-that-stay-in-the-cache.md) makes the checks cheaper.

**Problem.** A bit that flipped in a cached cell between two runs was committed and archived, and a wind was wrong by metres a second. Records and
messages had checksums, but the cells in memory had none, and they are what a step reads.

**The bound.** A calm cell's step, digest and record take 14 to 21 ns, and wait for memory for a third of that. Reading its 16 old bytes from memory
once more would add about 2 ns, which is twice the 5% that all checks may cost. So a check has to read them while the step has them in the cache.

## The options

| | why not |
|---|---|
| the digest again, of the old state | it has multiplications, and one value for a whole block. A neighbour reads only a face |
| a sum for each page | a face touches every page of its block |
| checking the caches in the background | a bit can flip after the check and before the step |
| checking before the step | the same, and it is a second pass over memory |
| **27 plain sums for a block: its corners, edges, faces and middle** | a sum misses two flips that cancel. That is accepted |

The sums are made beside the digest, from each new tile (`Recorder::take`), and when cells are decoded or received. The step's sink then sums the
old planes, faces and rows that the kernel has just left behind (`worker/input_check.rs`). The check comes *after* the use, so it covers the step itself.
If a sum differs, the result is dropped with the value, and the step is taken again from the disk or from a neighbour. A node that serves a halo checks the box after it has cut it.
Sorted rows and the totals that a model keeps between iterations have one sum each. Parcels are checked when they are used, at most once a second.

The older states of a block's history are not checked. A flip there spoils a record and not a result: the record then fails its digest when it is decoded, and the block is rebuilt.

## Cost

These are shares of four nodes' processor time by `perf`, for the storm at one share, on a very busy Ice Lake with AVX-512. The codec was 8101's.

| | no twins | twins everywhere |
|---|---|---|
| long runs: cells, rows and totals | 3.2% | 3.8% |
| short runs: the faces across x | 0.8% | 0.8% |
| the loops around them | 0.4% | 0.5% |
| **all** | **4.4%** | **5.1%** |

By their callers, half of the long runs are old cells, a fifth rows, a seventh totals, and a tenth the new cells.
**We expected 2%.** Summing the old cells takes four times as long as summing as many new ones, so many have left the cache by then. On this machine
other processes share every core and its cache. It was not measured on a quiet one. The share grows with whatever makes the step faster.
In a small job with the sieve, the checks were 10% of the step threads alone.

Not built: summing inside the kernel's own loads, which would cost one addition a vector but tie the check to every kernel; and
skipping the check on a twin, which would save nearly half with twins, but turn a flipped bit into a faulty machine.

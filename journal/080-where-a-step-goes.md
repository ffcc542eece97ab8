# 80. Where a step's time goes

Status: replaced by 181

**Problem.** On 16 nodes the processors set the pace, and steps took three quarters of their time.
The same cycle's steps cost 78 core-seconds on a busy Xeon and 156 to 173 on a quiet EPYC. We had
tuned only on the Xeon.

## The slow machine had no AVX-512

That EPYC is a Zen 3, so it folded with the portable loop, which the compiler vectorised. The loop
itself was fair. But before it, each observation filled 64 lanes one at a time, and it covered a row
of 25 lanes with 32. There is now a form written for AVX2. It picks lanes with a permute, and covers
a row with 28. All three forms are one generic loop, and a test holds each to plain arithmetic.

`cargo run --release -p stratus-kernel --example speed`, on one core of a busy 2.3 GHz Xeon VM, with
AVX-512 turned off in the source for the first two rows. Nanoseconds a cell in the storm, the best of
at least two runs. The example used to give rows in twelve runs, which a node never does, so the old
figures are a little worse than a node's were.

| | 6^3 | 16^3 | 46^3 | calm |
|---|---|---|---|---|
| AVX2, 07a7e96 | 5,800 | 3,883 | 3,297 | 25.1 |
| AVX2, 67323f1 | **3,413** | **2,030** | **1,657** | **16.2** |
| AVX-512, 07a7e96 | 3,741 | 1,899 | 1,559 | 15.1 |
| AVX-512, 67323f1 | **2,723** | **1,481** | **1,200** | **14.1** |

## The rest was flat

Core-seconds in steps by `perf`, for one calm stand-in cycle (seed 1) of 16 nodes on 8 cores of that
Xeon, before the compiler's change below. One run each.

| | before | after | what changed |
|---|---|---|---|
| folding | 23.8 | 22.6 | rows of one cell share the clipping of their reach |
| the module | 17.5 | 17.3 | |
| sorting and staging rows, and the rest | 9.7 | 6.7 | rows are sorted once a cycle, not in each step |
| copying | 8.2 | 6.3 | the coder takes each plane as it is made |
| predicting and packing | 8.8 | 7.7 | the same; and most columns need two byte planes of four |
| the digest | 2.6 | 1.1 | the same |
| totals to floats; the kernel's page faults | 7.4 | 7.1 | |
| all | 78.0 | 68.9 | |

[Entry 10](010-the-host-folds.md) declined to keep the rows' order, because a pure step should have no
cache. It needs none: a node already sorted each block's rows on arrival, and the step sorted them
again because its contract did not say so. The type `Observations` now does.

The compiler makes a spread's distances in pairs, with their known signs in place of `abs`, and finds
an observation's corner cell by truncating. That took a further 8% from a step on 6^3, and 5% on 46^3.

## The whole job

`make bench ARGS="--nodes 16 --limit skip --check windows"` on the quiet 32-core EPYC VM, in turn,
with new seeds and every answer right. The later commit also has [fewer bytes](081-a-fifth-fewer-bytes.md),
and changes to planning and messages.

| | cycle, s | steps, core-seconds |
|---|---|---|
| 07a7e96 | 8.2, 9.1, 7.7 | 156, 173, 159 |
| 6209090 | **5.5, 5.2, 4.9** | **97, 96, 93** |

Two thirds of a step there is still the trigger, whose fold takes five vector operations for every
four lanes. A fused multiply-add would save one, but would round once where the
model rounds twice.

## Tried, and not kept

- **Huge pages**, again ([26](026-allocator.md)): copying fell by 2.1 s and page faults rose by 2.3.
- **Prefetching the coder's next tile** between columns: 9% of coding from cold memory, which is
  under 1% of a cycle, for unsafe code in a crate that has none.
- **Keeping the product of two weights in a vector**, to spare a broadcast: no difference on the Xeon.

## What is left

An observation outside a block is still interpolated and weighed in full. A block of 6^3 costs 2.8
times as much a cell as the whole grid does, where it was 3.0. We found no way round that for code
that we may not reorder. Skipping untouched cells would not help this job: by arithmetic, even in the
calm 98% of cells are within reach of some observation.

# 250. Derive formulas from a module, and compute them outside the sandbox

Status: current, and extended by 1520 and 1521

**Problem.** A stand-in cycle on 8 nodes took 5.4 times the processor time of the C limit, and steps were 57 of its
78 seconds. Three ideas had each been priced alone and rejected: a cached total weight at 2% ([144](144-totals-that-do-not-depend-on-the-state.md)),
fewer copies at almost nothing ([148](148-copies-and-prefetching.md)), and native code at 7% ([149](149-native-kernels.md)).

**Wrong guess:** that those prices add up. Each idea was limited by what the others remove. With the weight folded once,
four fields fill a vector exactly. Without a sandbox there is no window, log or delivery to copy through.

**Choice.** One mechanism gives all three. The host executes the module once on symbolic values, and gets a formula for
each function (`crates/kernel/src/wasm/formula`). A formula has no loop and no store, so it needs no sandbox. It also
shows which totals ignore the state. Anything unusual moves the step to the sandbox, so failures have not changed.

Deriving formulas in the Python compiler would have been less code. But a node would then have had to trust that a
client's formula and its module agree, and the module format would have changed.

## The profile

Processor seconds of one stand-in cycle on 8 nodes, by `perf`, on six cores of a shared Xeon with AVX-512. One build's
runs differ by about 10%. The second column is the first version, 2aadc96.

| | 0f04562 | with formulas | the limit |
|---|---|---|---|
| fold | 18.5 | 11.5 | 10.4 for these three rows |
| trigger | 5.7 | 3.3 | |
| staging rows, and interpolating | 5.7 | 3.3 | |
| aggregate, delivery, copies in and out | 11.3 | 6.2 | 2.9 |
| codec | 9.3 | 6.7 | |
| digest, and the test for finite values | 1.3 | 1.3 | |
| operating system, mostly first touches of memory | 3.7 | 3.3 | not timed |
| **step threads** | **57.0** | **36.5** | **13.5** |
| all other threads | 20.5 | 18.1 | |

**The result**, at 237d2e9: `python -m bench --nodes 8 --cores N --check windows`, three runs on a 32-core EPYC VM whose host was busy.
The limit itself took 20 to 26 s, so the ratios scatter. 0f04562 was not run beside it. On an earlier, quiet day it took 4.3 to 4.7
times the limit, and 1.7 to 2.3 times the rival on 8 cores.

| | three runs | target |
|---|---|---|
| 8 cores: processor time over the limit | 2.46, 3.34, 2.79 | 3 |
| 8 cores: cycle over the rival | 1.06, 1.41, 1.49 | 1.25 |
| 32 cores: cycle over the rival | 0.38, 0.82, 1.12 | 1 |

The worst run misses each target. Steps were 70% of the processor time.

## What each change is worth

Seconds a cycle for the step, digest and coding of the stand-in's 168 blocks on one Xeon core, three runs each. That loop
went from 47.7 to 27.1 s (with AVX2 only, from 55.3 to 36.3). Every change but the first is below the noise of a whole
cycle. Together those take a cycle from about 61 to 55 processor seconds.

| change | commit | worth, s |
|---|---|---|
| Formulas, fixed totals folded once, and a new fold | 9343238 | 13.9 |
| Formulas assembled for x86-64 ([252](252-the-assembler.md)) | e376591 | 1.8 |
| Columns of 32 items in place of 64 | e376591 | 1.0 |
| The codec predicts and packs in registers, and has an AVX-512 packer | cf2cf14 | 0.7 to 1.5 |
| Smooth tiles skip the middle earlier state, for 0.15% more bytes | 2aadc96 | 1.05 |
| `vec![0; n]` no longer makes jemalloc drop pages and fault them again | 5a87758 | 0.4, and 0.8 in other threads |
| One fit of the codec serves up to eight tiles, for 0.3% more bytes | ee2e67b | 0.3 |
| A fifth varying field is folded alone | 4d50791 | 0 for the storm; 4.6 with an outlier test |

## A small change to a model must not be a cliff

The first version took only sums with power-of-two quanta, on blocks that did not wrap round. Now:

- A `Min`, a `Max` or a decimal quantum is a group of one field, with its own operation in the same loop.
- A load from a table becomes a bounds-checked lookup. Integer division, `br_table` and every math function of doubles have formulas.
- On a periodic axis the formula is computed once, and its spread is added at each image.
- A shard exports the ring in the sandbox's encoding. The step that adds the shards has few cells, and stays in the sandbox.
- If only the aggregate has no formula, as with a stencil, a dense block passes its totals to the sandbox in that same way.
- `Model.fast_path()` gives the node's reason, with the lines that the compiler recorded for it.

Processor seconds of a stand-in cycle on 6 nodes and 6 cores of a busy EPYC, with `python -m bench` given each model of
`tests/model/specimens.py`. Two runs each, in turn. The benchmark's check knows only the stock answer, so the last two models are
checked by the kernel's tests instead.

| model | first run | second run | worst over the stock model's best |
|---|---|---|---|
| `storm` | 52.3 | 46.3 | |
| `storm_in_a_loop` | 55.4 | 55.0 | 1.19 |
| `storm_without_outliers` | 56.7 | 58.9 | 1.27 |
| `storm_with_a_max` | 54.8 | 60.1 | 1.30 |

The `Max` there is a field of the spread. An unweighted `Max` needs a second spread with a constant window, because in a `nearby`
loop it is not a product with the other fields' weights.

Two cliffs remain. A weight that is not a product for each axis has no formula. And the bound on a total adds up all the
observations in five planes of a block, so values of about 2^40 quanta move a dense block to the sandbox, and nobody is told.

## The planner's costs

From the profile on a 32-core EPYC, an observation now costs 108 ns (was 250) and a cell 15 (was 32). Their ratio hardly
moved, so plans differ mainly because a block's fixed 60 µs weighs twice as much. A halo cell's cost was halved with the
cell's, and was not measured alone. With that cost left unchanged, five of the planner's tests failed.

## What did not pay

A calm cell is limited by memory. A step moves 100 bytes for it, 64 of them the codec's history, and that wait hardly
overlaps with arithmetic.

| idea | result |
|---|---|
| Two fused multiply-adds that bracket each transition, as the limit does | within 2% on an EPYC; removed in aec59d8. The limit gains 3 to 6% from it on a Xeon |
| Multiply the weights along z and y outside the formula | within 2%; kept because it is less code |
| Fold, aggregate, digest and code in turns of 32 to 256 cells | from 1% better to 3% worse in the calm |
| Prefetch the codec's history during the fold | 0.6 s, but it would change `Kernel` |
| Prefetch during the digest, or while cutting halos; other distances in the coder | equal or worse |
| Totals that fit the first-level cache (a model in C) | 2.44 ns a cell against 2.33 |
| Weights computed a row or a plane ahead | nothing |
| Huge pages | calm steps up to 15% faster, but clearing the pages took 15 s on a VM |
| `MADV_POPULATE_WRITE` | 10% of a fault |
| A history of 4 or 3 states | 1.5 or 2.2 s less, but 10% or 25% more bytes, which a real network would feel |

**Not built.** Writing the new state over the oldest one would save about one memory stream in seven, estimated at 1 to 2 s.
The coder reads the oldest state after the kernel has written, so `Kernel` would need a staging plane. Other estimates:
sending a calm halo only where an observation reads it, 1.5 s; generating the aggregate's loads and stores, 1 s; stepping
neighbouring storm blocks as one region, under 1 s.

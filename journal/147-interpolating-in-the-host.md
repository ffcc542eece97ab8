# 147. The host interpolates the state at each observation

Status: current

This now applies only to the sandbox, which interpolates one field at a time since [251](251-one-general-fold.md).

**Problem.** The storm's trigger took 13 of the 79 core-seconds that a stand-in cycle's steps cost on 8
nodes. Its machine code had about 560 instructions for an observation, and over half were
`state.interpolate(obs)`. Each of its six conversions from float to integer is a branching sequence,
because WebAssembly's conversion saturates. Its vectors hold two fields, and eight corners did not fit in
the registers.

**Choice.** A module imports `interpolate(first, count)`, and calls it once for the 64 items of a call.
The host does four float32 fields in each operation, in the same order, so the bits are the same. It
reads its geometry from the frame, which the module can change, so it checks every address.

The import is declared to have no effect. LLVM therefore drops the call for fields that a trigger never
uses, and the model's declaration needs no list of them. The price is that a trigger which interpolates
only in a rare branch pays for every observation, about 10 ns for each group of fields.

`cargo run --release -p stratus-kernel --example speed`, on a busy 32-core Xeon VM. Nanoseconds a cell
with 6 observations a cell, the median of three cores.

| | 6^3 | 16^3 | 46^3 | whole grid |
|---|---|---|---|---|
| in the module (b5b218e) | 2,775 | 1,517 | 1,217 | 994 |
| in the host, as one loop | 2,602 | 1,449 | 1,176 | 967 |
| in the host, corners first and values second (b4d3b7a) | **2,474** | **1,399** | **1,144** | **938** |

As one loop, the chain from a position to its address to three interpolations was too long for the
processor to overlap many observations. A first version, written with closures, was slower than the
module: they were compiled outside the AVX2 function, and were not inlined.

## Measuring on a busy machine

One program's processor time varied twofold from run to run, probably with the load on the core's other
thread. Running the old and the new program **at the same time on one core** (`taskset -c N`) gives both
the same conditions, and their ratio then repeats within 2%. Entries 147 to 150 were measured so.

## The profile

Core-seconds in the step threads by `perf`, for a first calm stand-in cycle of 8 nodes (seed 1), at a
load of 60 to 80. One run each, so trust the large differences only. The second also has changes to the
fold and the codec, and those of [148](148-copies-and-prefetching.md).

| | before | 80eb6b3 |
|---|---|---|
| the trigger in the module | 13.5 | 4.7 |
| interpolating in the host | | 2.4 |
| the aggregate in the module | 4.9 | 3.2 |
| copying | 6.9 | 4.4 |
| prefetching the new cells | | 0.8 |
| the operating system | 4.7 | 3.1 |
| staging rows | not separated | 2.4 |
| delivering totals | not separated | 2.0 |
| everything in the step threads | 78.7 | 55.9 |

The aggregate's code did not change. Its row shows that the second run met a machine up to a third
faster, so the trigger's gain is about 2 to 6 core-seconds, and the table above is the better measure.

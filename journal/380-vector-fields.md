# Vector fields are scalar fields to the nodes

Status: current

## The problem

An ensemble of 40 members had to be 40 fields, with accessors written by `exec`. A cell could have 256 values, and a
model with more was refused only after it had compiled.

## Options

| option | what changes | why not |
|---|---|---|
| a size in `Field` and `TransitionField` | every loop over fields: the codec, the finite check, ingest, the folds, the formulas | each must be right for faults and replays, and none gains anything |
| **fields named `u[0]` to `u[39]`** | readers and error messages, through `Schema::variables` | chosen |

The codec already fits one predictor for each field, and that is what members need. No message and no record changed.

A read names a whole variable, so reading one member fetches all 40. The alternative was one request for each member.
Members are interleaved within a cell, so reading 10 variables would then pass over every block 400 times. Most
reads take a mean or a spread, so the whole vector is the better unit. Neither was measured.

In xarray, vectors of one size share the dimension `member`. With a dimension for each field, `u * v` would be an
outer product.

## In the compiler

`cell.u` is an array in the arena. `state[...].u` and `obs.u` are views of the host's memory until they are used, and
each use makes a widened copy. A read-only view would be faster, but `y -= y.mean()` is the first line of most filters,
and float32 members must be widened anyway.

An emitted vector becomes one SSA value for each member. So spreads, boxes and clipping needed no change.

## Ordered vectors

A filter sends the same 40 anomalies to every cell within reach. A transition now keeps the place of its vector, and a
vector that repeats the one before it is not stored. That is 28 bytes for each transition of the LETKF, and not 340.

An ordered transition of two scalars takes 11.5 ns, where an exact sum takes 7 ns and a sum with a quantum 2.3 ns. A third
of that is the model's own code, in which each update waits for the one before. Prefetching each cell's next place while
distributing gained nothing. The space for sorting a plane is now reported to the memory pool before it is used.

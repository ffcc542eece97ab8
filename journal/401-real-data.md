# Static fields, missing values, levels and dropped rows

Status: current

## Static fields need no declaration

Terrain should not be flushed in every iteration. I expected to split the state into a stored part and a constant part,
which would have changed every reader, the digest, the halo and the kernel's layout. I measured first, with
`python -m bench.static_fields`: three nodes, 800,000 cells of random values, 48 iterations of one `f4` field that changes.

| static fields | their raw bytes | bytes flushed for each cell and iteration |
|---|---|---|
| none | 0 | 0.80 |
| one `f4` | 4 | 0.96 |
| one `i4` | 4 | 0.96 |
| one `f8` | 8 | 1.10 |
| eight `f4` | 32 | 1.88 |

The codec fits a predictor for each field, and an exact prediction costs one bit for each 32-bit word. So a static field
already costs 3.4 to 4% of its size, and halos use the same codec. A declaration could save only that, and the whole record
at the start of each chain. It would also make `assign` a special case. What remains is the time to copy, hash and code
the field in each step.

## Missing values are one NaN

No NaN could reach the state, because processors produce different NaN bits and digests would differ. A field of type
`"f4?"` may hold one, and the check for values that are not finite rewrites it with fixed bits. That check is vectorised,
and only a chunk of 256 cells that fails it is examined value by value. So a model with no such field pays nothing.

A mask beside the field was rejected: every scientific library already reads NaN as missing, and NaN propagates
through a formula with no change to the compiler. Integers cannot be missing.

## Levels stay in the client

The engine counts in cells. `Grid(levels=)` converts heights to fractional indices, which makes `state.interpolate` linear
in height within each layer. The end layers are extended, because `np.interp` would move an observation above the top onto the
top level.

## Dropped rows keep their numbers

The node that decodes a table decides what is invalid, so every client gets the same counts. It overwrites a dropped row
with a marker, and the row disappears when the parcel is sorted. Row numbers in errors and in diagnostics are therefore
those of the user's table. A row is counted under its first defect only, so the counts add up to the rows dropped.

Dates become seconds since 1970, and need a field of 64 bits: an `f4` would round them to 128 s.

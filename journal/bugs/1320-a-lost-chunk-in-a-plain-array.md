# 1320. A lost chunk was restored from a plain array

Status: current

Area: the client

**How it showed.** `xarray.open_zarr(damaged).n.values` started a simulation with -2147461723 in the lost cells, and no error. So did an `.npz` file of it, and a function that cuts it (P70).

**Cause.** [1135](1135-lost-chunks-behind-a-function-or-a-copy.md) looked for that number only in arrays whose encoding names it.

**Fix.** An array that xarray does not hold is refused if two neighbouring cells have that number, unless it is read from a whole export.
One cell is not enough: a field of a billion random seeds has the number one time in five.

**Test.** `test_a_lost_chunk_is_refused_in_plain_arrays` fails without the fix.

**Cost.** One more comparison for each integer cell. A state that really has such neighbours must be given as a `DataArray`.

A `DataArray` with no encoding is taken as it is, since `drop_encoding()` is how a user asks for that. Arithmetic and `astype` give such an array too.
Values that were computed from an export, or joined to other arrays, are not a copy of it, and no check can cover them. The simulation starts with exactly the cells that it was given.

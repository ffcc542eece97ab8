# 1135. A lost chunk was restored through a function, a copy or a deleted export

Status: current

Area: the client

## How it showed

We attacked [1129](1129-a-lost-chunk-beside-a-whole-export.md). Each of these gave a first state with -2147461723 in some cells, and no error (P70).

- `initial=lambda z, y, x: state.isel(z=z, y=y, x=x)`, where `state` is a damaged export.
- The copy that `xarray.open_zarr(damaged).to_zarr(copy)` makes.
- A lazy field of integers whose export had been deleted.

## The cause

What a function returns was not checked. A lazy field was checked only by its export, so not at all if none was there.

## The fix

A function's results are checked like a Dataset, and each export only once. A field that has an export's fill value, and no export that passed the check, is checked as its cells are read.

## The test

`test_a_function_that_reads_a_damaged_export_is_refused` and `test_a_lost_chunk_is_refused_in_a_copy_by_xarray_and_in_a_deleted_export` fail without the fix.
`test_a_whole_export_may_hold_the_number_that_marks_a_lost_chunk` shows that sound exports still pass.

## What it cost

An export behind a function is read once more, whole. A copy by xarray that really holds that number needs `drop_encoding()`.
Plain arrays, as from `.values`, do not say where they are from, and are taken as they are. An export of 0.2.0 has no such mark, so its copy by xarray has zeros, as in the known issue of 1129.

# 1327. A sound commit of integers that xarray had saved was refused as damaged

Status: current

Area: the client

**How it showed.** `sim.read().to_zarr(path)` of a model with integers alone could not start a simulation if a chunk held only zeros. 0.2.0 took it.

**Cause.** Such a folder looks like an export of 0.2.0, and xarray does not write chunks of zeros.

**Fix.** A restore from a folder with no manifest is decided by the digest. `export` still does not replace a folder that lacks a chunk.

**Test.** `test_a_commit_of_integers_that_xarray_has_saved_is_no_damaged_export` fails without the fix.

**Cost.** A damaged export of 0.2.0 is read before it is refused. An edited folder of this kind is still the same as a damaged export, and needs `drop_encoding()`.

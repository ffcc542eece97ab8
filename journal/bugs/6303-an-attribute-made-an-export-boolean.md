# 6303. The attribute `dtype="bool"` turned an export's cells into 0 and 1

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** A field with that attribute held 10 and 20, and its export started a simulation with 1 and 1 (P70).

**Cause.** xarray marks its own booleans so, and heeds the mark even with `decode_cf=False`.

**Fix.** A commit's Dataset, and so its export, leaves the attribute out. An earlier export's field is read from the store, with no decoding.
If the user has opened such an export or `sim.url()` with xarray, a model that has the attribute refuses the booleans.

**Test.** `test_no_attribute_turns_saved_cells_into_booleans` and `test_an_earlier_export_that_xarray_shows_as_booleans_keeps_its_cells`.

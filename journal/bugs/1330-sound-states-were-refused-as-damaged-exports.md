# 1330. Sound states were refused as damaged exports of 0.2.0

Status: current

Area: the client

**How it showed.** `sim.read().assign(land=mask)` was refused as a damaged export if `mask` came from any Zarr store and had a chunk of zeros.
So was an ensemble member that was made from a whole export of 0.2.0, by `assign(t=t + noise)` and `to_zarr`, if another field had such a chunk, as rain has aloft.
So was an unchanged copy with one more variable of fewer dimensions. 0.2.0 took them all.

**Cause.** [1321](1321-zeros-of-an-old-export-in-memory.md) asked for the digest as soon as one field was stored as 0.2.0 exported it. A state with a field from elsewhere can never match it.

**Fix.** The digest is asked for only if every field of the model is stored in that way. Variables of other dimensions are left out of it.
That is the rule of [1320](1320-a-lost-chunk-in-a-plain-array.md): what was computed from an export, or joined to other arrays, is no copy of it.

**Test.** `test_a_state_with_fields_from_elsewhere_is_no_damaged_export` and `test_a_member_that_is_made_from_a_whole_export_of_0_2_0_can_start`. Both fail without the fix.

**Cost.** A damaged export of 0.2.0 that is cut off from its store, and then has a field replaced or added, is restored with zeros. The known issue of 1321 now says so.
It is the same as a sound one with zeros there, and the refusal's only advice was to take it as it is. An unchanged copy of a damaged export is still refused.

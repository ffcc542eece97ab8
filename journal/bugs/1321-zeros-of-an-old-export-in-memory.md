# 1321. A damaged export of 0.2.0 was restored with zeros from memory or from xarray's copy

Status: current, and narrowed by [1330](1330-sound-states-were-refused-as-damaged-exports.md)

Area: the client

**How it showed.** It was the known issue of [1129](1129-a-lost-chunk-beside-a-whole-export.md). `xarray.open_zarr(damaged).to_zarr(copy)` had the same effect (P70).

**Cause.** Such a Dataset is the same as an edited one, and 1129 held that an edited one must be accepted. But it may be refused, with a way to go on, and few need be.

**Fix.** A Dataset that leads to no whole export is refused if it has a commit's digest, is stored as 0.2.0 exported it, has a chunk of zeros alone, and does not match the digest.
The fill value 0 for floats shows the exports of 0.2.0, and xarray's copies keep it. A whole export passes by its digest.

**Test.** The six cases of `test_a_lost_chunk_of_0_2_0_is_refused_in_memory_and_in_a_copy` fail without the fix. `test_an_edited_state_with_zeros_can_start_a_simulation` shows what still passes.

**Cost.** Such a copy is read up to twice more. An edited one with a chunk of zeros needs `drop_encoding()`. So may a saved commit, if an older xarray gave its floats the fill value 0.

**What stays open.** These are one known issue. Its script shows each of them ([1338](1338-attacks-on-the-last-fixes-of-the-client.md)).

- Arrays that were taken out of the Dataset have no digest. They equal those of any sound Zarr store with zeros, and to refuse those would refuse ordinary initial states.
- A Dataset that was cut, as by a function of slices, cannot be compared with the digest, and its chunks are no longer known.
- A Dataset in memory that names a whole export is taken for an edited one. It may instead have been read before that export was mended.
  We did not refuse it: to load an export, change it and start from it is the usual way to make an ensemble.

# 4502. Lazy arrays of an export were not checked

Status: current

Area: the client

**Who found it.** An outside test of the client (K17).

**How it showed.** An export with a chunk of another commit started a simulation, if it was given as a dict of its arrays, through a function, or from a remote store.

**Cause.** Only a Dataset's `source` led to the manifest (3014).

**Fix.** Each lazy field is followed to the Zarr arrays that it refers to, and their store is compared with its manifest. `gc.get_referents` does that with no private name of xarray or Dask, which is what 1440 had removed.

A checksum among each array's attributes was not chosen. xarray copies it to an array that was reversed, or loaded and edited, so sound values would be refused. For the same reason nothing can check a lone array that is in memory: an edit and a wrong chunk are the same bytes.

**Test.** `test_a_chunk_of_another_commit_is_refused_behind_any_lazy_array`.

**Cost.** Such an export is read twice.

# 3014. An export that xarray had opened was not checked

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** A copy with one field of a later commit started a simulation, given as `xarray.open_zarr(path)`.

**Cause.** Only a path or a URL was compared with the manifest.

**Fix.** A Dataset's encoding names its folder, and all of that export is checked. A dict of its arrays, or a Dataset from a remote store, names nothing that can be opened, so that case is still open.

**Test.** `test_an_export_of_two_commits_is_refused_though_xarray_opened_it`.

**Cost.** Such an export is read twice.

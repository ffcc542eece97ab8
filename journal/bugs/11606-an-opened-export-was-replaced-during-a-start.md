# 11606. An opened export was replaced during a start

Status: current

Area: the client

**How it showed.** An outside test of a scientist's work found it. With an overwrite every 0.6 s, 12 of 56 starts from `xarray.open_zarr` had another commit or a mix.

**Cause.** The export was compared with its manifest once, before the reads. A later change was taken for noise, and read again until it settled.

**Fix.** Each read of cells ends with a look at the manifest: its inode and time on a disk, and its content elsewhere.

**Test.** `test_an_opened_export_that_is_replaced_before_it_is_hashed_is_refused`.

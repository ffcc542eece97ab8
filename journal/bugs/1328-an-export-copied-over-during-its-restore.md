# 1328. Two commits were mixed when one export was copied over another during a restore

Status: current

Area: the client

**How it showed.** An export was checked, and the files of a newer one were then copied over it while its cells were read. The first state had cells of both, and there was no error (P70).
In a folder that took a copy that had not reached `zarr.json`. At a URL, any copy did it.

**Cause.** [1324](1324-an-export-that-loses-a-chunk-after-its-check.md) asked only that a folder's files still exist. A URL or a store was checked only once.

**Fix.** Once all cells have been read, each file of a folder must have its former inode and time. Any other export is checked again, and must have its former digest.

**Test.** Three of the four cases of `test_an_export_that_another_is_copied_over_while_it_is_restored_is_refused` fail without the fix.

**Cost.** An export at a URL or in a store is read once more.

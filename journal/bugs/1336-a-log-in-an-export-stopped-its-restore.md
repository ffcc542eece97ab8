# 1336. A log in an export's folder stopped its restore

Status: current

Area: the client

**How it showed.** A script wrote its log into the folder of the sound export that it restored. It got `ConflictError`, which said that the export had been replaced.

**Cause.** [1328](1328-an-export-copied-over-during-its-restore.md) compared the time of every file in the folder.

**Fix.** Only the manifest, the Zarr documents and the arrays' folders are compared.

**Test.** Both cases of `test_a_log_may_grow_in_an_export_while_it_is_restored` fail without the fix.

**Cost.** The Zarr documents are read once more.

# 12004. Whole Zarr stores were refused

Status: current

Area: files and the filter

**How it showed.** An outside test of the fixes noted that a table whose `z` was 0 in every row was refused as damaged. So was one whose first chunk had only the first time. The bug was never released.

**Cause.** Zarr writes no chunk of zeros, and that looks like a chunk that is lost.

**Fix.** On a file system, Zarr 3 makes a folder for an array's first chunk, which outlasts the file. An array with no such folder passes, and times in days that have one and no chunk no longer do. Leading chunks of times may be absent if the stored ones are in order and lead back to the first time. Other absent chunks of zeros stay refused, since a damaged store has the very same files.

**Test.** `test_a_column_of_zeros_is_told_from_one_that_has_lost_its_only_chunk` and its neighbours.

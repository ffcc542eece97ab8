# 11222. A lost Zarr chunk of times gave rows the first time

Status: fixed

Area: files and the filter

**Found by** an outside test of the fixes.

**How it showed.** Rows of hours 2 and 3 reached the model at hour 0, with no error.

**Cause.** Only numbers were compared with the store's fill value, and xarray had made dates of these.

**Fix.** Dates and durations are compared with the decoded fill value. A whole store also lacks chunks that hold only its first time, so two cases pass: times in days with no chunk at all, and a first time in a chunk of its own. Times in whole days that have lost every chunk cannot be told from the first case.

**Test.** `test_a_lost_chunk_of_times_is_not_the_first_time` in `tests/client/test_lost_chunks.py`.

# 11303. A repeated write changed the winds on edges again

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. With fitted winds, float32 files and a float64 filter, each repeat of `files.write` changed the edges' last bits.

**Cause.** The analysis was compared with its record, which had been rounded to float32, and the difference was added once more.

**Fix.** The analysis is rounded to the record's type first.

**Test.** `test_a_repeated_write_of_float64_winds_changes_no_float32_edge`.

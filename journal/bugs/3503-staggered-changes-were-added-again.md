# 3503. A second write changed winds that no analysis had updated

Status: current

Area: files and the filter

**Found by.** An outside test of the ensemble filter.

**How it showed.** After two passes with a write each, U was 0.65 m/s off far from the second observation. With one
missing value, each repeat changed U again.

**Cause.** The change was taken from the faces' midpoints, which a write leaves as a smoothed analysis. The hash that
marked a repeat was of numbers that the file did not keep.

**Fix.** The file records the analysis, with a hash of the faces as they were read back. See
[3520](../3520-a-member-file-records-its-analysis.md).

**Test.** `test_two_passes_give_the_files_of_one_write`.

**Cost.** One more variable in a file for each staggered field.

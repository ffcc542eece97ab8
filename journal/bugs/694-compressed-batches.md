# 694. A file of 170 kB took 256 MiB before it was refused

Status: current

Area: memory

**How it showed.** Parquet files of 2^24 equal rows took a node of 256 MiB past twice that.

**Cause.** The node read all of the decoder's rows, and only then charged them to the user's share.

**Fix.** The share grows before each frame of rows is read. A batch that does not fit ends its decoder at that frame.

**Test.** `test_a_small_file_of_many_rows_is_refused_before_its_rows_are_in_memory`: 556 MiB without the fix, and 148 to 210 MiB with it.

**Cost.** A table that is both too large and has bad rows is now refused for its size.

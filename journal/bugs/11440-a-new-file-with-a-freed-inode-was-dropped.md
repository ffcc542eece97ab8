# 11440. A new file that got a freed inode was dropped

Status: current

Area: the cycling service

**How it showed.** An outside test of the fixes found it. A sender copied equal bytes with an equal time under new names, and taken/ was cleared out. Of six files, two counted.

**Cause.** Since 11404, every file was compared with all records by inode, size, time and hash. A record outlives its file, and ext4 gives a freed inode to the next one.

**Fix.** A record's origin is marked until the file itself has moved to taken/. A file with one name matches only a marked record. Records of 0.3.0 have no mark. `has_moved` could not serve, since it is also set when taken/ gets a copy of a file that was renamed.

**Test.** `test_a_new_file_counts_though_it_has_the_inode_of_one_that_was_cleared_out`.

# 11301. A full disk ruined a member file, or crashed the process that wrote it

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. With classic files and a disk that was full for a moment, `files.write` returned normally and every variable of a member held garbage. On a disk that stayed full, the process died of SIGSEGV. With NetCDF-4, the deleted drafts stayed open and kept the disk full, so a repeat failed too.

**Cause.** netCDF4 ignores the error of `nc_enddef`, and the next one moves the data a second time. Only changed variables were read back, and only through the open file. After a failed `close`, the library keeps the file open, and the garbage collector closes it again.

**Fix.** A process of its own writes the drafts, and ends at its first error without closing anything. It closes and flushes each draft, opens it again, and compares every variable and attribute with the source or with a hash of what was written. The numbers that it kept from the draft are compared with the source too.
A call now costs the start of that process, one more read of each source and draft, and the hashes. In processor time on a busy machine, the best of three: 0.66 s against 0.08 for 4 members of 6 x 16 x 16, and 2.4 s against 0.73 for 4 of 40 x 200 x 200.

**Test.** `tests/client/test_member_drafts.py`.

# 672. A disk that cannot be read takes no work

Status: current

Area: copies and disks

**How it showed.** A disk that failed every read and took writes stayed `up`, was refilled, and counted among the three holders of new batches.
Two destroyed disks then lost a part of an initial state.

**Cause.** Only a failed write said anything about the disk. A failed read dropped one record, which repair wrote back to the same disk.

**Fix.** After a failed read the node takes no work until a probe has been written and read back, and every flush reads the superblock back.
The record is withdrawn ([660](660-a-record-that-cannot-be-read-is-withdrawn.md)).

**Tests.** `a_disk_that_fails_every_read_counts_for_no_copy_and_takes_no_work`, and `a_disk_that_fails_every_read_confirms_no_write` in the store.

**Cost.** One bad sector takes its node out of work for about a second.

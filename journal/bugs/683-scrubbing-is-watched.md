# 683. Scrubbing and the scan are watched

Status: current

Area: copies and disks

**How it showed.** An idle node whose reads hung stayed `up`, and its copies went on counting. A node that could not verify its free space was chosen for repairs that it never began.

**Cause.** The limit of [664](664-a-read-has-a-time-limit.md) covered only the reads that the protocol asks for. And a probe that worked put the node back to work, though its scan still failed.

**Fix.** Only one thread scrubs or scans. If it finishes no read in 30 s, its record is reported as unreadable. After a failed scan, the node takes no work until the scan has ended.

Two smaller suspicions were true as well. Where direct I/O is refused, scrubbing read the page cache, so those pages are now evicted before each read. And an error in
reading `epochs` named no file.

**Tests.** `test_an_idle_node_whose_reads_hang_takes_no_work`, `a_node_whose_scan_has_failed_takes_no_work_until_it_has_ended` and `a_file_that_cannot_be_read_is_named`.
The eviction has no test, since that needs a device that changes beneath the cache.

**Cost.** Scrubbing waits for the scan. Without direct I/O, every read goes to the disk.

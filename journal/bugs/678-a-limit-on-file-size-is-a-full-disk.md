# 678. A limit on file size is a full disk

Status: current

Area: copies and disks

**How it showed.** Under `ulimit -f`, every node died of SIGXFSZ when its store reached the limit.

**Cause.** The store took `EFBIG` for a full disk, but the signal came first.

**Fix.** The node ignores the signal, and takes the limit for the size of its disk, so the reservation refuses data in time.

**Test.** `test_a_limit_on_the_size_of_files_is_a_full_disk`.

**Cost.** None.

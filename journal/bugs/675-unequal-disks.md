# 675. Unequal disks admit only what has room for its copies

Status: current

Area: copies and disks

**How it showed.** Disks of 40, 40 and 20 MiB acknowledged batches until no iteration fitted. The batches could never take part, so they never expired.

**Cause.** Once the small disk was full only two copies were charged, but its size still counted.

**Fix.** While two copies are wanted, only the two largest machines count. With four machines or more, durable data needs room on three.
Three machines are not limited by the smallest, because they go on with two copies when it is full.

**Tests.** `a_small_disk_that_is_full_of_third_copies` and `two_large_disks_admit_only` in the ledger.

**Cost.** Clusters with very unequal disks refuse data sooner.

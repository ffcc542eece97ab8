# 676. A batch that fits no disk is refused

Status: current

Area: copies and disks

**How it showed.** A batch of 44 MB left five empty disks of 40 MiB out of work for good.

**Cause.** It fitted the sum of the disks, and was offered to each in turn. A disk counted as full until a probe of the failed size succeeded.

**Fix.** Such a batch is refused with 507. An upload that does not fit leaves a node at work if 1 MiB fits, and the probe shrinks once the failed record is not wanted.

**Tests.** `a_batch_that_is_larger_than_the_room`, and `a_batch_that_fits_the_cluster_but_none_of_its_disks` in the ledger.

**Cost.** One probe after a failed upload.

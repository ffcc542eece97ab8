# 6504. While all disks fail, a run can be refused for good

Status: open

**Who found it.** The audit, in `test_the_promises_hold_through[fail_all_disks]` with seed 3965719902, once, on overloaded cores.

**How it showed.** Seven runs got 507, since they "alone would need 0.019 GB of disk, and the cluster has 0.019 GB". The disks had shrunk only for a moment. It breaks P32, and nothing is lost.

**Cause.** `check_space_alone` takes disks for shrunken only if the simulation's own states do not fit. A size just above that is taken for lasting.

**Why it stays.** The ledger would have to keep each disk's full size. No fix was tried, so that test can fail again.

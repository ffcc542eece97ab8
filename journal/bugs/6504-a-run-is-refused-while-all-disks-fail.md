# 6504. While all disks fail, a run can be refused for good

Status: current

Area: copies and disks

**Who found it.** The audit, in `test_the_promises_hold_through[fail_all_disks]` with seed 3965719902, once, on overloaded cores.

**How it showed.** Seven runs got 507, since they "alone would need 0.019 GB of disk, and the cluster has 0.019 GB". The disks had shrunk only for a moment. It breaks P32, and nothing is lost.

**Cause.** `check_space_alone` takes disks for shrunken only if the simulation's own states do not fit. A size just above that is taken for lasting.

**Fix.** `Join` carries the node's budget beside its present capacity, and a run or an assignment gets 507 only if it passes the budgets. The guess is gone, except for old entries.
The other refusals that compared with the present capacity had the same fault: a new simulation or fork, a batch larger than one disk, a user's default limit, and the users' pool.
Each now answers 503 if the disks are below their budgets by as much as is lacking.

**Cost.** If `--disk` is more than a file system will ever have, work between the two sizes gets 503 for good. The message says that the disks have less room than their budgets.

**Test.** `only_the_disks_budgets_refuse_work_for_good`, in the simulator's `room.rs`.

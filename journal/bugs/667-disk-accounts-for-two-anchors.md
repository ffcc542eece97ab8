# 667. Disk accounts: two anchors

Status: current

Area: copies and disks

**How it showed.** With no fault, a simulation of 26 MB with `retention=0`, on five disks of 40 MiB, stayed at commit 51 for good.
[675](675-unequal-disks.md) and [676](676-a-batch-that-fits-no-disk.md) are two more errors of the accounts.

**Cause.** The old anchor waits for the new one's third copy, and the head's next iterations took the room for that.

**Fix.** When space is short, the head waits at an anchor until it has its copies. Both anchors then fit in what is reserved.
Reserving three more states would also have worked. It would refuse simulations that fit, and would not help those that had been admitted already.

**Test.** `a_run_with_no_room_for_two_anchors`.

**The simulator** now compares each disk with the ledger after it has healed (`check/accounts.rs`). Every record has to be a needed copy or a link in the chain of a
commit that will be superseded, and the durable records have to fit what is reserved for them. A node also releases the spare copies of hedged
uploads every 5 s, and not only when it joins.

**Cost.** With little free disk, a run pauses at each anchor for the time of one copy.

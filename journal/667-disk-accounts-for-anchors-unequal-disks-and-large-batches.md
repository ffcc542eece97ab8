# 667. Disk accounts: two anchors, unequal disks and large batches

Status: current

Each of these stopped a cluster for good, with no fault.

| how it showed | cause | fix | test |
|---|---|---|---|
| a simulation of 26 MB with `retention=0`, on five disks of 40 MiB, stayed at commit 51 | the old anchor waits for the new one's third copy, and the head's next iterations took the room for that | when space is short, the head waits at an anchor until it has its copies. Both anchors then fit in what is reserved | `a_run_with_no_room_for_two_anchors` |
| disks of 40, 40 and 20 MiB acknowledged batches until no iteration fitted | once the small disk was full only two copies were charged, but its size still counted | while two copies are wanted, only the two largest machines count. With four machines or more, durable data needs room on three | `disk_space::` in the ledger |
| a batch of 44 MB left five empty disks of 40 MiB out of work | a disk counted as full until a probe of the failed size succeeded | such a batch is refused. An upload that does not fit leaves a node at work if 1 MiB fits, and the probe shrinks once the failed record is not wanted | `a_batch_that_is_larger_than_the_room`, and `disk_space::` |

Reserving three more states for the second anchor would also have worked. It would refuse simulations that fit, and would not help those that had been admitted already.

Three machines are not limited by the smallest, because they go on with two copies when it is full.

**The simulator** now compares each disk with the ledger after it has healed (`check/accounts.rs`). Every record has to be a needed copy or a link in the chain of a
commit that will be superseded, and the durable records have to fit what is reserved for them. A node also releases the spare copies of hedged
uploads every 5 s, and not only when it joins.

**Cost.** With little free disk, a run pauses at each anchor for the time of one copy. Clusters with very unequal disks refuse data sooner.

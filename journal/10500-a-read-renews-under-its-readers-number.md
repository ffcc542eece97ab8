# 10500. A read renews its lease under its reader's number

Status: current. It ends the bug of [9301](9301-the-two-bursts-of-writes.md).

**Problem.** A reader pins under a number, and releases by it. But a read named no reader, so its renewal made the lease anonymous, and that lasts two minutes.
The client avoided renewals for the first 5 s only. A slower reader, and every product, thus kept a commit's whole chain on every disk.

| option | |
|---|---|
| A read renews a lease, and adds no reader | a reader of Zarr, who has no pin, would lose its commit when another reader releases it |
| The client always reads with `if_stored`, and pins again every few seconds | the pin would come before the read, so a long read could outlast it |
| **`/cells` and `/products` take `reader=N`, and the node renews with the command of a pin** | chosen. The ledger and the formats are unchanged |

A node skips a renewal if it has just made one. That is now decided for each reader, or an anonymous read would rely on a lease that is about to be released.

**What stays anonymous.** A commit that had to be recomputed keeps its lease, because a reader who walks through old commits has each replayed from the one before.
So does a commit of another simulation that a product reads. A renewal that reaches the leader after its release takes the lease again, for two minutes at most.

**Tests.** Two scenarios in `leases.rs`, and `test_a_commit_that_is_read_late_is_still_released`. The effect on disks at full size was not measured.

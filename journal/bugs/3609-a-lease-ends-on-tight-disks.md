# 3609. On tight disks a lease ended with its retention

Status: current

Area: copies and disks

**Who found it.** A second reading of changed tests ([1485](1485-a-second-reading-after-the-merge.md)).

**How it showed.** If a quarter of the unreserved disk was less than three states, a pinned commit answered 410 once its retention had passed (P6, K46).

**Cause.** Its span did not fit that quarter, and a lease has no form without one.

**Fix.** Spans are reserved, and work that needs their room waits ([4100](../4100-a-lease-is-never-ended-for-room.md), which has the cost).

**Tests.** `test_tight_disks.py`, `a_run_waits_for_a_lease_whose_anchor_takes_its_room`, `a_lease_outlasts_disks_that_shrink_for_good`, and the ledger's `leases.rs`.

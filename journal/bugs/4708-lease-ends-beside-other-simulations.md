# 4708. A cluster's only lease ends with 90% of the disks unreserved, because an idle simulation exists

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** lost data (a pinned commit answers 410 under a second after it was read). Plain use, no fault, default retention.
**Promise:** P6, P86; guarantees.md: "the anchors and inputs may take a quarter of the unreserved disk". It is not the known issue: there is unreserved disk for 1,800 of this simulation's states (116 of the largest), not under 12.

**How it showed.** Four nodes. One idle simulation of 8 MB, and one of 0.5 MB with 30 assignments. A Dataset of commit 30 is held and read while the run goes to 160.
It raises `ExpiredError`, with 979 of 1,080 MB unreserved. The span needs about 50 MB with its copies, which is 5%. Without the idle simulation, on *smaller* disks, the lease lasts.

**Cause.** crates/ledger/src/data/leased_spans.rs:143-147 (`room_for_spans`) divides the quarter among all simulations by the sizes of their states, also those that have no lease, with a floor of 1/32.
A span's size is mostly its inputs, which have nothing to do with that share. By the same formula (not run), with eight equal simulations or forks, the known "12 states" are really 96.

**Fix.** No lease ends for room ([4100](../4100-a-lease-is-never-ended-for-room.md)).

**Tests.** `a_lease_outlasts_disks_that_shrink_for_good` and `a_run_waits_for_a_lease_whose_anchor_takes_its_room`.

# 5754. With a trio, two destroyed disks need a rescue, where one declare-lost did on 7bbb2b74

Status: current

Area: voters and members

**Who found it.** An outside check of a fix.
Harm: crash or hang (the cluster refuses to go on; no lost data shown). Promises: P25, P44. A regression of dd6d72b9, not among the costs in journal 5000.

Racks 4,1,1. b is destroyed, and the repair ends (`lacking_copies` 0; b is not removed). Then the disks of a1 and a3 are destroyed.
7bbb2b74: a3 has no vote, one `declare-lost` works, and the run goes on (1 of 1). 52c8c391: the declaration is taken, and then "refusing to go on: 3 of 5 voters have lost their disks" (2 of 2). Control (a1 alone) passes.
By the code, 7bbb2b74 refuses for 3 of the 10 pairs of the five running machines, and 52c8c391 for 6.

Cause: the dead b keeps the fifth seat (ledger/src/members/votes.rs, `third_of_a_rack`), so {a1, a3, b} passes `can_commit` (consensus/src/quorum.rs:158, campaign.rs:211), although b never acknowledged an entry of this membership.

**Fix.** b counts only as a fourth vote, so a2 and c have every commit, and go on after one declaration. [6001](../6001-the-silent-voter-beside-a-trio-is-a-reserve.md) has the argument and the cost.

**Test.** `test_racks_of_4_1_and_1_outlast_two_disks_after_a_small_rack_was_lost`.

# 1008. A recruit waited for a voter that had lost its label

Status: replaced by [1451](../1451-a-silent-voter-gives-up-its-vote.md)

Area: voters and members

[1009](1009-a-recruit-took-the-wrong-seat.md) mends what stayed.

**How it showed.** The sequence of [1000](1000-a-new-disk-ended-another-machine.md) was run again after that fix. X had taken the label of Y, which was down, and then lost its disk. X was sent the log, but got no vote while Y stayed down.
So the loss was never repaired, and two more lost disks ended the cluster.

**Cause.** The membership had both X's lost voter and Y under that label. A recruit replaces all the unwanted voters of its machine ([603](603-the-membership-records-machines.md)), and a step that would leave fewer voters waits for another recruit. There was none.

**Fix** (`membership_plan.rs`). Of several voters of its machine that are not ready, a recruit must replace only one: a lost one first, and that at its own address. The others may keep their seats, as the last choice. The machine gains no vote.
This changes only steps that used to wait.

**Test.** `a_recruit_replaces_a_lost_voter_although_another_is_recorded_on_its_machine` fails without the fix. On real nodes the sequence now survives the two lost disks if the machines have kept their addresses.

**Cost.** None known.

**What stays.** If X has taken Y's address too, or the recruit has a new address, the two voters look the same, and the recruit may replace Y's. X's lost voter then keeps a seat until Y returns or is removed,
and two more lost disks end the cluster, as they did before this fix. That was a known issue. Two ideas were not tried: to replace the voter whose
log was longer, which only the same leader knows, and to replace both, which leaves four voters.

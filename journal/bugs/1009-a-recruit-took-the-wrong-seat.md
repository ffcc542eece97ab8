# 1009. A recruit took the seat of a voter that was only down

Status: replaced by [1451](../1451-a-silent-voter-gives-up-its-vote.md)

Area: voters and members

**How it showed.** X and Y, two of five voters, exchange labels and addresses, and Y stays down. X runs in Y's place, and then loses its disk. Its recruit could replace Y's voter.
X's lost voter then kept a seat although X had been refilled, and two more lost disks ended the cluster even after Y had returned. This broke P44.

**Cause.** The membership had both voters at one place, and nothing said which had been there last. [1008](1008-a-recruit-waited-for-a-relabelled-voter.md) then chose by their ids.

**Fix.** When a voter answers on the machine of a silent one, the leader records the silent one as *superseded* (`location.rs`). That is in the entry that records the move, so every later leader knows it.
The mark ends when its voter answers again. Of several voters of its machine, a recruit replaces the one at its own address, and else one that is not superseded (`may_stay`).
The mark decides nothing else. No quorum reads it, and the step has as many voters as before, and as many of them ready.

The two ideas of 1008 were dropped. Only one leader knows which log was longer. To replace both leaves four voters with no drain or removal, against P50. To wait leaves the lost voter its seat too.

**Tests.** `a_recruit_replaces_the_voter_that_answered_last_on_its_machine` (either voter, a new address, a new term), `a_superseded_voter_that_answers_again_is_the_one_that_a_recruit_replaces`
and, on real nodes, `test_a_recruit_replaces_the_lost_voter_and_not_one_that_is_down` fail without the fix. Random seeds now end with this fault.
The checker's rule that no two nodes use one voter id now follows a disk that the test moves.
As first written, the fault gave the moved nodes no seeds, unlike every other change of address. Seeds 730000200 and 730000437 then stalled: the right voter had been replaced, but the recruit
did not know Y's new address, and counted Y as lost. Both went on once it was told. A moved voter is found through `--join`, so the fault now gives seeds.

**Cost.** A fourth variant of a stored location, in the unreleased format 8. It is written only while two voters are recorded on one machine.

**What stays.** X may lose its disk before any leader has heard from it in Y's place. The nodes then hold and hear the same in two histories: both voters are silent, and an empty folder answers with Y's label.

1. Y's disk was emptied, and X is down with its disk.
2. X's disk was emptied, X has taken Y's label, and Y is down with its disk.

Two more disks are then lost, and the machine that was down returns. To survive that, the recruit must have replaced Y's voter in the first history, and X's in the second. To keep both seats fails in both histories, and to
drop both breaks P50. The first is the common one, so the recruit replaces Y's voter. The second is the known issue `empty_disk_in_a_down_voters_place_takes_its_seat.py`.
It needs three lost disks while a fourth machine is down. The status lists that machine as down, and starting or removing it ends the risk.

**Attacks on the fix**, on real nodes, with either voter as X. It held when all restarted before the recruit came, and when X lost its disk twice. One older defect showed. If X and Y are both down at one label and address,
the one wanted voter there matches both, so a recruit on another machine makes six voters. That is the known issue `two_down_voters_in_one_place_make_six_voters.py`.
Dropping the superseded voter would make five. But if X has lost its disk and returned to its first label, that drops the sound voter, and two more lost disks end the cluster. Six voters only wait for `declare-lost` there, so both keep their seats.

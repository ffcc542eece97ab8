# 1000. A new disk ended the membership of another machine

Status: current

Area: voters and members

**How it showed.** An attack on [875](875-a-disk-that-moves-beside-a-lost-one.md), on real nodes. Two of five machines exchange their labels, and only X returns. Then X loses its disk, or a second node is started on it.
The other machine, Y, vanished from the status, and five voters became three, with no drain and no removal. Two more lost disks then ended the cluster for good. Without the new disk it survived them.
This broke P44 and P50.

**Cause.** 875 took a new disk on a label for proof that the member which had lost that label was gone. The ledger holds the same in these two histories:

1. Y's disk is emptied, and X's disk is moved to machine Y. Y's node returns. Machine X has no node left.
2. X and Y exchange labels, and Y stays down with its disk. A new node starts on X.

**Fix.** 875 is undone. In the first history, the machine that the disk has left stays listed as down until `stratus remove`. That is the rule for every machine that is gone, so the seed of
[842](842-two-seeds-that-still-fail.md) broke no promise: its operator had not removed a machine that was gone. Matching the address too would only have made the second history rarer.
The lost disk also needed [1008](1008-a-recruit-waited-for-a-relabelled-voter.md).

**Tests.** `a_new_disk_on_one_of_two_machines_that_exchanged_labels_leaves_the_other_enrolled` fails with 875. The test of 875 is now
`the_machine_that_a_disk_has_left_for_that_of_a_lost_one_counts_until_it_is_removed`, and ends with the same check after the removal. The simulated operator removes such a member
as it does any destroyed machine: only if its disk is gone, no host has its label, and fewer than five machines are left.

**Cost.** That one `stratus remove`. Until then four machines have four voters.

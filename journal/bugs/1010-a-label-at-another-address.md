# 1010. A label at another address does not show that a log is lost

Status: current

Area: voters and members

**How it showed.** Three voters restart. C has lost only its log, and has exchanged addresses with B. They wait for `declare-lost`, although C's `raft.label` names the voter whose log is gone ([1007](1007-attacks-on-the-voters.md)).

**Cause.** A label counts as the loss of its voter only at that voter's last known address.

**The attempt.** We took such a label for a sighting of its voter, wherever it answered. In the simulation that ended the wait, and forked the log in the second of these histories.
In both, A hears B at C's address, and C's label without a log at B's address, on C's machine.

1. C's log was deleted, and B and C have exchanged addresses.
2. A was cut off, and B and C committed. B starts from a snapshot, at C's address. C is down with its disk. A second node of C's machine has taken B's address, on a copy of C's folder that lacks the log, as an interrupted copy does.

The second has one bad disk, B's, and only one copy of C's folder runs. It is survived today, so the change would trade a wait for a loss, and was dropped.
This is the pair of [610](610-limits-that-cannot-be-removed.md) for an emptied folder: a label can be copied, so it proves no more than an empty folder does.

**Tests.** `a_label_without_its_log_at_another_address_does_not_stand_for_its_voter` stages the second history, and fails with the attempt.
The first is the known issue `one_lost_log_and_swapped_addresses_stop_three_nodes.py`.

**Cost.** One `declare-lost`, or starting the two nodes at their former addresses.

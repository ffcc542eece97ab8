# 1205. A quick exchange of labels left three voters of five

Status: current

Area: voters and members

**How it showed.** An attack on [1000](1000-a-new-disk-ended-another-machine.md), on five real nodes. X and Y stop and exchange labels, but not addresses. X returns within 4 s, and Y stays down.
Five voters became three with no drain or removal, and stayed so. That broke P50. It also puts P44 at risk, since two lost disks among three voters end a cluster. The earlier tests had waited until Y was listed as down.

**Cause.** A disk that takes the label of a member that is *down* leaves that member enrolled under the label that is free. Y was only late, so X and Y counted as one machine, and X's former machine was forgotten.

**Fix** (`unmissed_partner` in the ledger's `member.rs`). If a move would leave a label with no member, a member of the new label takes the free one even if it is not down yet, the least healthy first.
If that member is running after all, it finds that it is down, and joins again under its own label. A process that joins again displaces nobody, so the two cannot go on in turns. The cluster then has one machine fewer, as before.

To keep X's former member as down would have needed a second member with X's disk. Where Y is running, it would also have kept a machine that is gone until it was removed.

**Tests.** `five_voters_stay_if_two_exchange_labels_and_one_returns_before_the_other_is_missed` ends with three voters without the fix. `test_two_lost_disks_are_survived_after_a_voter_took_the_label_of_one_that_just_stopped` has the sequence on real nodes.
`test_a_folder_moves_to_the_machine_of_a_running_node_and_both_stay` has the other history, which the random seeds also draw.

**Cost.** When a machine's only folder is moved to a machine with a running node, that node joins again, with a new id. Its copies do not count for that moment, as in a restart. Entries of format 6 do what they did.

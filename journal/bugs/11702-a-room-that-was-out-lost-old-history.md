# 11702. A room that was out for seconds lost old batches' history

Status: current

Area: copies and disks

**How it showed.** An outside test of two rooms confirmed 40 batches in both, cut the link, ran one iteration, and destroyed the leader's room four seconds later. The batches' history was gone, and neither the simulation nor a fork took a batch again.
With 160 iterations during the cut, the other room had no anchor left either.

**Cause.** A room that is out excused every write. So a seal took records out of the log for a file that one room had, and an anchor expired for one that one room had.

**Fix.** Only new work has that excuse. Seals, merges and expiry wait for the room, or for its removal ([11700](../11700-what-waits-for-a-room.md)).

**Test.** `a_room_that_was_out_still_has_its_anchor_and_the_history_of_its_batches`, `seals_and_expiry_wait_for_a_room_that_is_out_and_go_on_when_it_is_back`, and the ledger's tests in `room_out.rs`.

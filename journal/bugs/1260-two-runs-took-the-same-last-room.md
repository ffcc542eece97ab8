# 1260. Two runs that took the same last room were opened on blocks that had no memory admitted

Status: current

Area: memory

**How it showed.** [1092](1092-old-blocks-passed-a-nodes-memory.md) suspected it, and it is now staged on the ledger. Two runs of one user each have a plan of eight blocks, and the quota has room for one.
The leader judges both against the same ledger, and opens both in one entry. The second was opened on its two old blocks, though the leader had admitted memory for eight.
A reassignment of both did the same. The peak that follows is that of 1092. It was not measured again, since no test can choose what shares an entry on real processes.

**Cause.** The ledger changed a plan after the leader had admitted it.

**Fix.** The ledger no longer does so for a quota. `Open` and `Reassign` do nothing if the room has gone (`crates/ledger/src/log/decision.rs`).
The leader then sees that the plan does not fit the quota, plans for the old blocks, and admits those, as in 1092. Entries of 0.2.0 have no such quota, and replay as before.

**Tests.** `a_run_that_loses_the_last_room_in_its_entry_is_not_opened_on_other_blocks` and `a_run_that_loses_the_last_room_in_its_entry_is_not_placed_again` fail without the fix.
`blocks_are_charged_when_they_are_opened_and_only_if_they_fit` required the old rule. It now requires that nothing is opened.

**Cost.** The run that loses waits for one more plan.

# 727. Recomputing for a reader had the wrong priority

Status: current

Area: security and limits

**How it showed.** An experiment fell from 25 iterations a second to none, while a `read` token read windows of an idle forecast's old commits.

**Cause.** Only a replay was lowered to its reader's priority, and a cone was not. Two more faults were found by reading. An ordinary reader's lease
lowered the replay for an administrator's tag or for a repair. And a read took its own leases in nobody's name, so a reader who released the first lease got the forecast's priority.

**Fix.** Cones and replays both use `Ledger::priority_of_reading`. A replay to an anchor or a tag keeps the simulation's priority, and so does a lease that an exempt reader shares. A request
carries its user (`Requester`), and every lease that it takes is in that name.

**Tests.** `a_readers_cones_do_not_outrank_other_users`, `a_readers_lease_does_not_lower_the_priority_of_a_replay_for_a_tag`.

**Cost.** An ordinary user's read takes one more entry of the log for each renewal of a replay.

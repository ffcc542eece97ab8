# 4201. A join was over before the copies had moved

Status: current

Area: voters and members

**Who found it.** An outside test of membership, by reading. A scenario of the simulator then showed it.

**How it showed.** Three unlabelled machines became nine, and all were up while the first three, now a third, had every copy (P108, the rest of K1). New labels did the same to a rack (P79).
A pair that became five machines lost its batches with its first two disks (P44, K5).

**Cause.** A machine counted from the entry that admitted it, and copies followed.

**Fix.** It is `joining` until the copies and the votes suit it ([4200](../4200-a-join-ends-when-the-copies-suit-it.md)).

**Tests.** The scenarios of `arrivals.rs`, and `test_racks.py::test_the_first_machines_can_be_destroyed_as_soon_as_the_new_ones_are_healthy`.
The scenario that was expected to fail took nine listed members for nine that had joined. It now waits for the joins, and then also destroys the third.

**Cost.** A new node passes its health check only after the repair.

# 1085. One request took the room that the pool keeps for other users' runs

Status: current

Area: security and limits

**How it showed.** In an attack on [934](934-a-full-pool-cancelled-other-users-runs.md), a user asked for long runs with an endless retention until they were refused.
They took 3 MB of the 17 MB that the pool kept for the records of another user's run.

**Cause.** A run reserves the records of all that it will retain. Only its anchors had to leave the room.

**Fix.** A reservation for more than the next 32 commits leaves the room too. A run that finds the pool full now waits, and is not cancelled ([1081](1081-no-records-over-a-fallen-limit.md)).

**Test.** `test_the_records_of_a_long_retention_do_not_take_the_room_of_anothers_run`.

**Cost.** In a full pool, the first run of a simulation with a retention is refused a little earlier.

# 5731. Beside a run with a slow iteration, only the first large batch gets room

Status: current

Area: memory

**Who found it.** An outside test of the core.

**Harm:** crash or hang (429 until the client gives up). Plain use, no fault. Akin to K29, which is about runs; guarantees.md's table of waits does not have it.
**Promise:** P121; operations.md: runs "of the same priority stop for up to 20 s at a time".

**How it showed.** Three nodes of 256 MiB. A run of 128 MB has an iteration of many minutes. Another simulation of the same priority gets batches of 22 MB. The first is taken; the second had only 429 for 150 s: twice of twice.
With quick iterations (`--control`), each takes about 3 s.

**Cause.** coordinator/request_turns.rs ends a turn after about 23 s. overstays.rs `must_restart` allows 20 s * 2^restarts, and forgets `since` whenever the turn ends. So after one restart, its 40 s are never reached.

**Fix.** The requests' turn does not run out while a slow run still has the memory. The waits for one iteration also add up, so a client that gives up and asks again gets there too.

**Test.** `each_request_that_waits_gets_the_memory_of_a_run_whose_iteration_takes_hours`.

Each further batch still waits twice as long, up to one iteration, or the run would never commit ([4107](../4107-two-waits-for-room-that-stay.md)).

# 1090. A run that waited for its quota missed the room that was made for it

Status: current

Area: security and limits

**How it showed.** In a test of the ledger, a run waited over a fallen limit ([1081](1081-no-records-over-a-fallen-limit.md)). Its owner shortened the retention of a newer simulation, as the message advises.
That made room, but the run went on waiting until the next entry, and an idle cluster may log none.

**Cause.** Simulations are settled in the order of their ids. The older one asked for room before the newer one's batches expired.

**Fix.** Runs that wait for a quota ask again once all simulations are settled.

**Test.** `a_waiting_run_takes_the_room_that_a_newer_simulation_frees_in_the_last_entry`.

**Cost.** None.

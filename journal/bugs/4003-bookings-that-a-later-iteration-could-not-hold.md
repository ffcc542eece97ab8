# 4003. Bookings were acknowledged that a later iteration could not hold (K30)

Status: current

Area: memory

**Who found it.** A review of the code. An outside test under stress showed it on real nodes.

**How it showed.** Three nodes of 256 MiB acknowledged fourteen batches of a million rows, booked from iteration 14 down to 1. The run paused at iteration 6.

**Cause.** A batch was checked against memory only for its first iteration, and a run only for its next.

**Fix.** Both are checked for their busiest iteration, which the refusal names.

The other half of K30 is a run that fits the sum of the pools, and no single node. It stays paused, as P120 says. It cannot be refused when it is asked for: whether it fits depends on where the rows lie, which the ledger does not know, and on which machines will be up. It cannot fail later either, since by P59 and P120 it must go on when machines come. `stratus status` and a `run` that times out give the node and the figures.

**Test.** `test_bookings_that_a_later_iteration_cannot_hold_are_refused`.

**Cost.** Such a batch is refused even if its owner would have added machines in time. So is a run through such an iteration, although a shorter run is taken.

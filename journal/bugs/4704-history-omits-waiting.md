# 4704. `history(start)` leaves out the batches that have yet to take part, if `start` is the next iteration

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** other

**Promise:** P8; `Simulation.history`: "without `stop` also those that have yet to"

**How it showed:** With commit 6 and a batch booked for 50, `history(6).batches` has it, but `history(7).batches` is empty. A poller that asks from `committed + 1` sees no waiting batch.

**Cause:** python/stratus/client/simulation.py:447: `acks = [] if first is None`, where `first` comes from the listed commits.

**Control:** it asks from the newest commit.

**Fix.** With no commit to list, the batches are listed from those of the commit before.

**Test.** `test_a_history_from_the_next_iteration_has_the_batches_that_wait`.

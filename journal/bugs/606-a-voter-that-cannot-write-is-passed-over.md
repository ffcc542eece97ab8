# 606. A voter that cannot write its log is passed over

Status: current

Area: voters and members

## The problem

Voters were ranked by their health in the ledger alone. A node whose store worked, but which could not write `raft.redb`, kept its seat
or was chosen again and again. It blocked every drain, and its health check passed.

## The fix

A chosen node that is not a ready voter after 8 s becomes the last choice, until it is ready, restarts, or ten minutes have passed. The reason does not
matter. The timeout doubles with each such node, so a log that is merely slow to send arrives at last. A drain does not wait for such a node,
unless it needs its seat. The health check fails while the log's disk is failing, and while a damaged log has not been replaced.

## Tests

`a_voter_that_cannot_write_its_log_loses_its_seat_to_a_free_machine`, `a_voter_that_cannot_write_its_log_or_be_replaced_delays_no_other_drain`
and `test_a_voter_that_cannot_write_its_log_fails_its_health_check`.

## The cost

A recruit that needs more than 8 s is replaced once or twice before it finishes. A new leader does not know who was passed over.

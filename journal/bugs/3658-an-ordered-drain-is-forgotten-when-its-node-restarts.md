# 3658. An ordered drain is forgotten when its node restarts

Status: current

Area: voters and members

- **Found by.** An outside test of the operator's tools.
- **How it showed.** The node goes on as a member, until the drain is ordered again.
- **Cause.** A join keeps `draining` only for the same process.
- **Fix.** The ledger tells an administrator's order from a signal, and a join keeps the order. A node that cannot end its drain logs that before it stops with status 3, so that it does not stop again at every start.
- **Tests.** `test_restarts.py::test_an_ordered_drain_outlasts_a_restart`, `members.rs::an_ordered_drain_outlasts_restarts_…`, and `departures.rs::a_drain_that_needs_machines_which_stay_down_is_given_up_and_not_resumed`.
- **Cost.** A restart no longer takes back a mistaken `stratus drain`. The node joins again once it has drained.

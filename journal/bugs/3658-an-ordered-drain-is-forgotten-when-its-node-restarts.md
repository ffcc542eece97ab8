# 3658. An ordered drain is forgotten when its node restarts

Status: open

- **Found by.** An outside test of the operator's tools.
- **How it showed.** The node goes on as a member, until the drain is ordered again.
- **Cause.** A join keeps `draining` only for the same process.
- **Fix.** None yet. Keeping it for every process would stop a node at each start while its drain cannot end, and no command takes a drain back. A fix has to log that a drain was given up.
- **Test.** `test_an_ordered_drain_outlasts_a_restart`.

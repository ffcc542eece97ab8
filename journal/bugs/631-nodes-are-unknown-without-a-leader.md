# 631. Without a leader, nodes are unknown and not up

Status: current

Area: leaders and links

**How it showed.** Thirty seconds after two nodes of three were killed, the third said in its metrics and its status that all three
were up and voting. The documented alert did not fire either: a `read` token saw no series of the forecast.

**Cause.** Only a leader marks a node as down, and the routes gave the ledger's last word with no sign of its age. The metrics
listed only the simulations that the token could read.

**Fix.** A node remembers when a leader last responded. Once a response is 2.5 s overdue, members that were not down are `unknown`
and none is a voter. `stratus_leader_reachable` says which case it is, and the guide has an alert on it. Every token sees the three
progress series of a simulation with a priority above 0. The sign of a leader and that rule come from 924554cb (kept as c66de0b).

**Test.** `tests/cluster/test_monitoring.py`: both tests of the metrics failed before the change. The alerts' expressions were not
run in a real Prometheus.

**Cost.** One more value of `status` for clients to handle. The name and progress of a forecast were visible to every token,
until [734](734-a-stalled-forecast-has-no-name.md).

# 640. One node that cannot call the leader is enough for a handover, once it is down

Status: current

Area: leaders and links

**How it showed.** On three real processes, the link between the leader and one follower was cut. The other two links worked. Commits went on,
but the follower stayed down, its clients got no read in 120 s, and new batches had two copies instead of three.

**Cause.** [633](633-a-leader-that-cannot-be-called.md) required two witnesses while commits went on.

**Fix.** Once a silent member is down, one witness is enough. The voter that both ends can call then leads, and a third node forwards
their requests to each other. A short failure of one link still moves no leader.

**Test.** `a_node_that_reaches_all_but_the_leader_serves_its_clients_again`, which fails with
`tests/planted/one-cut-off-node-moves-no-leader.patch`. It also requires that the leadership then stays where it is.

**Cost.** One election for each such lasting cut, about 16 s after it began. While one member is down, the leader makes four small calls
every two minutes.

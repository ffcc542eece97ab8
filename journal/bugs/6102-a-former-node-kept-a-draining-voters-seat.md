# 6102. A machine's former node kept the seat of a voter that drained

Status: current

Area: voters and members

**Who found it.** The simulator, with seeds 1799510491619204 and 1799515652789538 at 7f6ada3f.

**How it showed.** A machine came back with an empty disk at a new address, and another voter had its old one. Its drain never ended (P47, P51). Nothing was lost.

**Cause.** The former node stayed listed as down. It seemed to have a seat, since a voter was at its address and its machine had one. So the leader went on asking for the draining node's own voter, in its name.

**Fix.** A node that is down has no claim to a voter that a running node of its machine has.

**Test.** `departures.rs::a_voter_drains_although_its_machines_former_node_is_listed_at_another_voters_address`.
The simulator's count of the seats had the same mistake, and required that seat. It now treats such a node as it did one at an unused address.

**Cost.** None.

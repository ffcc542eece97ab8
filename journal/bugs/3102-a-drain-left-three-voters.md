# 3102. An interrupted drain left five machines with three voters

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** On racks of 2, 2 and 1, one drain left three voters at once. Without labels, so did a drain beside a machine that was off. If the node was then killed, two destroyed disks lost the log (P50, P44).

**Cause.** A rack's limit and the floor of four voters were worked out without the draining machine.

**Fix.** Both come from every enrolled machine. A voter that leaves passes its vote to a silent learner, so the floor holds until it has left. If it stops after giving up its seat, the leader ends its drain. Only if no learner can take the vote does the floor fall one entry early. Should the node and the leader then both stop, three voters remain until the machine returns or is removed.

**Tests.** `departures.rs::an_interrupted_drain_leaves_five_machines_four_voters` and `a_voter_that_stops_just_after_it_has_given_up_its_seat_is_taken_out`.

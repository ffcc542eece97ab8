# 607. A draining node stops if it has no leader

Status: current

Area: voters and members

## The problem

When a cluster got SIGTERM one node after another, the last could not log its drain, and so never found that it could not drain. It ran until it was killed.

## The fix

A draining node asks the leader for an entry every 2 s. If one such request has no answer for 20 s, the node stops with status 3.
The wait is ten short timers, so a pause of the process counts as one.

## Tests

`a_node_that_has_no_leader_gives_up_its_drain`. The simulator accepts that exit only within 25 s of a fault or of a time with no leader.

## The cost

A drain does not outlast a partition of 20 s, and must be asked for again.

# 601. A draining machine is enrolled until it has left

Status: current

Area: voters and members

## The problem

The number of voters followed the machines that were not draining. So SIGTERM and then SIGKILL left five machines with three voters,
and SIGTERM to all five left two. Two lost disks then ended the cluster. Two machines that exchanged their addresses and host
names also left three, because the first to return replaced both members.

## The fix

Every member counts. A draining voter that nobody can replace keeps its seat until it has handed over all else, and has asked to leave for 2 s.
That one seat is then given up, and the number falls further only once the node has gone: five, four, and then three.

Our first version gave up the seat as soon as the ledger did not need the node. A node with no data then lost its seat after it had been killed,
and SIGTERM to all five still left three voters.

When an enrolled disk takes another member's address, that member stays enrolled as down. If the disk takes its label too, the member
stays under the label that became free, with a new id, because plans keep copies apart by their nodes' machines.

A member that is down on a voter's machine also keeps that seat. Otherwise a voter that stopped just after it had changed its address was dropped.

## Tests

`a_drain_that_is_cut_short_leaves_five_voters`, `a_machine_stays_enrolled_when_another_member_takes_its_address_and_its_label` and
`five_voters_stay_five_when_one_stops_just_after_it_has_changed_its_address`. The simulator now kills one draining node in three, and
its check of the wanted voters counts a draining machine. Its operator therefore removes a destroyed machine that was draining, as it does any other.

## The cost

A drain from five machines takes 2 s longer, and has one more change of membership. Such drains end one at a time. A machine that died while it drained must be removed, like any other that is down.
A node that is killed in the moment between giving up its seat and leaving leaves one voter fewer, until it returns or is removed.

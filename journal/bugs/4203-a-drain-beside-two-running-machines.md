# 4203. A drain waited for ever while most other machines were down

Status: current

Area: voters and members

**Who found it.** A review of the voters' rules. This is what [3109](3109-a-drain-beside-a-rack-that-is-down.md) left of K24.

**How it showed.** With two other machines running and two or more down, a drain neither ended nor stopped (P51).

**Cause.** A drain asked for the three copies that a new batch needs. Nothing ended a wait for machines that were down.

**Fix.** A drain asks for what the remaining cluster promises to survive. Four machines outlast one lost disk, so the fifth leaves once two of them have everything.
From six machines on, or if all that run are in one rack, no outcome keeps P44 and P79 without the node's disk. It then waits 90 s for a machine to return, and stops with status 3 and the reason, as P51 says.

The floor of voters falls one entry before the fifth machine leaves. [3102](3102-a-drain-left-three-voters.md) left it down for good if that node and the leader both stopped just then.
Any leader now takes out a silent, draining machine whose absence alone explains that the voters are too few.

**Tests.** `voters.rs::a_drain_ends_although_only_two_other_machines_of_five_run`, and in `departures.rs`, `a_drain_that_needs_machines_which_stay_down_is_given_up_and_not_resumed` and
`the_next_leader_takes_out_a_voter_for_whose_drain_the_floor_has_fallen`. The scenario that requires the wait had five to seven machines, and now has six to eight.

**Cost.** After such a drain of five machines, batches are refused until a third runs or one is removed. A node that gives up takes a needed vote with it, until it is started again.

# 6103. A drain waited for ever for a fourth voter

Status: current

Area: voters and members

**Who found it.** The simulator, with seeds 1799510317240606 and 1799515974989326 at 7f6ada3f.

**How it showed.** A large cluster had shrunk to four running machines and two that were down. One more drain neither ended nor stopped (P51). Nothing was lost.

**Cause.** Five enrolled machines need four voters. A machine that is down can take the fourth vote only if it is still a learner, and these had no seat. The limit of 90 s counted only waits for copies.

**Fix.** That limit also counts once a node has handed over its data, and only a machine that is down could take its vote. The node stops with status 3, and says to start or remove the machines that are down.
The drain does not succeed: three voters would put entries on two disks, and five machines must outlast two lost ones (P44).

**Test.** `departures.rs::a_drain_is_given_up_if_only_machines_that_are_down_could_take_the_fourth_vote`. The simulator accepts this exit only if there is no learner.

**Cost.** The drain must be repeated if the other machine returns after over 90 s.

# 10602. A wait at a node of the losing room did not end, and the status named a useless rescue

Status: current

Area: leaders and links

**The wait.** With two rooms cut apart, the simulator's client took a minute for each node of the losing room, and its scenario had been changed to watch the ledger instead.
Every other request fails after 10 s with no leader. A wait for a commit only watched its node's replica, which could no longer advance, until the caller gave up.
The Python client polls for one second at a time, and each poll first needs the leader. So only a long poll that was open at the cut met this.

A wait now fails once its node has had no leader for 10 s. The scenario waits through a client again, and requires that refusal within 3 s of asking.

**The status.** While one room was down, it said that losing the other "needs `stratus rescue`". It counted only votes. A room that alone can store now has `has_only_copies`, and no command.

**Tests.** `one_room_keeps_working_while_only_the_witness_reaches_both`, `a_machine_drains_while_the_other_room_is_down`, `test_with_a_witness_each_room_can_be_destroyed_in_turn`.

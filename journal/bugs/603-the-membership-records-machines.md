# 603. The membership records each voter's machine

Status: current

Area: voters and members

## The problem

Consensus filled the seat of a recruit that was not ready with any unwanted voter. That could be the voter whose replacement, on the same machine,
had just been promoted. The machine then had two votes of three, and its loss ended the cluster (simulator seed 910370362).
[321](../321-a-leader-is-not-replaced-on-its-own-machine.md) had mended this only for the leader.

## The fix

The membership has a machine beside each address. A recruit replaces the unwanted voters of its machine in the step that promotes it.
If one of them leads, the recruit waits until leadership has moved. A step that would lower the number of voters waits for another
recruit. The coordinator's special case for the leader is gone. The rule is taken from 924554cb (kept as c66de0b).

A location is stored as a third variant after the two of an address, so a log of 0.2.0 opens unchanged. Its members' machines are unknown until
they answer a leader. Until then an unwanted one is taken to share the machine of any recruit.

## Tests

The tests of `membership_plan.rs`, and `a_machine_gets_no_second_voter_while_another_recruit_cannot_write_its_log`. That scenario tests only the leader's choice ([973](973-tests-that-fail-without-their-fixes.md)).
Nodes share machines in both
simulations, and both check that no change gives a machine a second vote.

## The cost

A change of format. An operator can still move a voter's folder to a machine that has a voter; the leader then replaces one of the two.

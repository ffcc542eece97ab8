# 331. A machine never gains a second vote

Status: replaced by 603

## The problem

When several voters were replaced at once, consensus could promote A2 and keep A, another node of the same machine, to make up the
number until the other recruits had caught up. [321](321-a-leader-is-not-replaced-on-its-own-machine.md) found this by reading. Seed
910370362 of the simulator then showed its cost: that machine was lost, and the majority with it.

## Options

| option | why not |
|---|---|
| the coordinator asks for one replacement at a time | a wanted voter can lose its disk during the change, and consensus then keeps A in its place |
| promote nobody until every recruit has caught up | one recruit with a failing disk would delay the replacement of every other lost voter |
| store each voter's machine in the membership | changes the stored format, and is wrong once a folder moves to another machine |
| **each wanted voter lists the other nodes of its machine** | chosen |

`membership_plan.rs` drops an unwanted voter in the step that promotes a node of its machine. If that voter leads, the recruit stays
a learner until leadership has moved. The leader makes every other replacement first, so its successor is a wanted voter, and
leadership cannot circle. This deleted the coordinator's special case for the leader, and its exception for a cluster with no healthy successor.

Our first version spared any wanted voter. Seed 935500131 showed why that is too much: a member that is down is wanted by its last
address, where a voter of the recruit's machine now was. Only a voter that is wanted with its process is spared now.

The ledger's addresses were not enough either. Four seeds of a sweep gave a second vote to a machine whose voter had just changed its address,
or had been removed while it ran. So a voter that responds now reports its own machine, and the list serves for those that are silent.
A recruit waits while a wanted voter reports the same machine.

An operator can still put two votes on a machine by moving a voter's folder there;
the leader then replaces one of them.

## Tests

In the consensus simulation, two pairs of nodes now share machines, and no step may show two ready voters on one unless both were
wanted. The simulator checks every change of its voters against the hosts' real machines.

## The size of the crate

Without its tests and its model, `crates/consensus/src` had grown to 3,782 lines. With this change and that of
[330](330-a-declaration-is-sent-to-the-running-voter.md) it has 3,674. `StateMachine` and `Transport` are now used as trait objects, which
removed a wrapper around each, and several duplicated helpers were merged. One attempt failed: openraft refuses to change an
address through `append_membership`, so new addresses keep their own path.

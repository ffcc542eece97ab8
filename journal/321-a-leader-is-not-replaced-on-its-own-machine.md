# 321. A leader transfers leadership before a node of its own machine replaces it

Status: replaced by 603

## The problem

Seed 644 of the simulator ended with no leader. Three machines had the voters A, B and C. The leader A was drained, and the
only possible replacement was A2, another node of A's machine. A leader never removes itself, so consensus first made the
voters A, A2, B and C, and then transferred leadership. The machine lost its disks in that interval, which left two voters of four.

That is one machine, so it is within the guarantees, and the model of consensus agrees with `membership_plan.rs` here. Four voters
would need `--lost-voter`. A pair is worse: A and A2 are a majority of its three voters, so it could lose committed entries.
A follower's replacement has no such interval, since the two nodes are exchanged in one joint change.

## Options

| option | why not |
|---|---|
| never recruit a node whose machine has a voter | the drain would wait for ever if no other machine is free |
| an unwanted leader always transfers leadership first | if every voter is draining, they transfer it among themselves for ever |
| tell consensus each voter's machine | complete, but it changes the plan, its model and its interface |
| **the leader asks to keep its own position, and transfers leadership** | chosen |

The leader already transfers leadership when it is draining or degraded. Its successor then exchanges A for A2 as it would any
follower. This delays such a drain by at most the minimum tenure of 1 s and one election.

## What is left

- The rule applies only if another machine has a healthy node to lead. Otherwise A2 is the only way out of a failing leader.
- If several voters are replaced at once and A2 catches up first, consensus may keep A to make up the number until the others
  have caught up. We found this by reading, and no seed has shown it. Closing it needs the third option.

`docs/consensus.md` states both. The scenario `a_machine_gets_no_second_voter_when_its_other_node_replaces_the_leader` runs on two, three
and five machines.

# 1340. The older checks, and a recovery with no help

Status: current

Area: checks and costs

[1140](1140-changed-and-loosened-checks-read-again.md) left the simulated operator helping more than it once did, and eight checks accepting more than in 0.2.0.
Somebody who wrote none of them staged each on purpose, since random seeds seldom reach them.

## The operator

`World::recover_unaided` is the strict form. Nobody gives seeds, declares a loss, or removes the former node of a host that still runs. Each kind of help has a sequence in `unaided.rs`
on which the strict form fails. Those tests are expected to fail, and the README links to them. `the_operator_ends_each_of_those_waits` runs the same three with the help.

| help | known issue on which the strict form fails | why it stays |
|---|---|---|
| new seeds | a node whose members have all left | [874](874-the-waits-that-remain.md) |
| removing the former node of a host with a new disk and address | a voter's drain waits for a node that is down. The README did not name this case, and now does. While the new node stays, no help is needed | 874, [1000](1000-a-new-disk-ended-another-machine.md) |
| a declaration for a pair | a restarted pair with an empty disk. The simulator's model has no rule for a survivor that keeps running; the consensus simulation tests that with no operator | [610](610-limits-that-cannot-be-removed.md) |

We also ran 200 random seeds from 88200000 with the strict form. 188 pass. In each of the other 12, a pair had lost one disk and had no leader, which is the third row.

Two kinds of help have no strict form, because it would contradict a promise:

- **Emptying another cluster's folder**, in the consensus simulation. For that node to join unaided, it would have to delete the folder, against P54.
- **Removing the machine that a disk has left** (1000). To forget it unaided lowers the number of voters with no drain or removal, against P50.
  `a_new_disk_on_one_of_two_machines_that_exchanged_labels_leaves_the_other_enrolled` has the history in which that machine is only down.

## The eight checks

For the first five we put the rule of 0.2.0 back, and ran the test on its six seeds.

| check | test | with the old rule | what the old rule contradicts |
|---|---|---|---|
| a fork's copy beyond the third is given up | `a_fourth_copy_of_a_forks_first_commit_is_given_up` (new) | 6 fail | P58. Four machines hold a block for which three copies are reserved. The old rule lets none give it up |
| a drain ends for lack of a leader | `a_node_that_has_no_leader_gives_up_its_drain` | 6 fail | P51. No two other machines stay, so the node must exit with status 3. It cannot tell that from a long partition |
| a destroyed machine that was draining is removed | `a_machine_that_is_destroyed_while_it_drains_counts_until_it_is_removed` (new) | 6 fail | P44 and P50. The old rule wants three voters with no removal, but the machine may only be down |
| a node leaves while the lost voter of its host is recorded at another address | `a_new_node_drains_while_the_lost_voter_of_its_host_keeps_its_seat` (new) | 6 fail | P51 says that this drain ends, and P50 that the lost voter keeps its seat. The old rule forbids both together |
| a call for each removed member | `an_idle_leader_has_few_calls_open_to_many_removed_nodes` (new) | 1 fails, with ten calls | **no promise, strictly.** See below |
| a stranded drain is judged by the ledger on which the node decided | none | not run | P51. A node must exit once it sees that no two machines stay. The old rule blamed it for an entry that it applied after that |
| `test_extremes.py` accepts one refusal of a tag | itself | not run | P61. The third tag passes the users' shared limit ([914](914-five-checks-made-strict-again.md)) |
| the test of parts reads a cell more than once | itself | not run | P9. Clients that each read only their own part cannot notice different sources (914) |

**The idle calls are stricter now.** Each removed member gave the leader one more call of any kind, which could hide a leak. Now only an open call to such a member is set aside,
and all others have the limit of 0.2.0. P53 needs those calls, and 0.2.0 allowed the same ones until the removal. A leader could meet the old limit by calling four at a time,
but with 64 removed members one that returns might then wait a minute and not 10 s. We did not change the leader.

The random runs have the same histories as before.

# 200. A voter's id is never given to another disk

Status: current

## The problem

Two voters cannot replace a lost one, because a change of membership needs a majority. So the survivor
gave the lost voter's id to whichever node answered at that voter's address. Two defects followed.

- Of three machines, C was off, so the voters had become the pair A and B. B and C restarted at each
  other's addresses, and C was first. A gave C the id of B, and then B returned. One id now voted in two
  places. After the cluster had grown to six machines, two halves each had a majority, and both committed
  iteration 8. No disk was bad.
- To prevent two moved voters from each doing this, the survivor had to be at its recorded address. A
  survivor that had moved waited for ever, and `--lost-voter` did not apply to a pair.

Neither simulation ever changed an address at random, and the model checker had no addresses.

## The options

| option | result |
|---|---|
| Keep the rule, and retire the second holder of an id | The two holders can vote before any leader sees both. Not built |
| Recognise the partner by its machine label | Several nodes can share a machine, and a replacement machine has another label. The id would still be reused. Not built |
| The survivor goes on alone when another disk answers at its partner's address | Two voters that have both moved each go on alone. The model checker shows this (`Flaw::AddressIdentifiesVoter`) |
| The survivor writes a new membership into its own log, as etcd's `--force-new-cluster` does | Correct for a pair. With two survivors of four, the one with the shorter log could win. Not built |
| **The operator declares the voter lost, and the remaining half goes on** | Chosen |

## The rule

Every majority of an even number of voters includes one voter of any half. So if half are declared lost
with `--lost-voter`, the other half together have every commit. An election then needs all of them
(`Tally::has_quorum`). openraft still counts a majority, so the leader acknowledges entries on behalf of
exactly one lost voter (`Identity::acknowledges_for`). No entry is forged, and the lost voters are
replaced under new ids by the ordinary joint change. The ledger refuses work until two voters are ready.

A declaration is ignored once its voter has been heard from. A pair in which only one side has made a
mistaken declaration is safe: the partner cannot be elected without the survivor, which has every entry.

A request for a vote no longer names its voter, since the reply says who granted it. That removed the
second round of requests for a replaced voter that had come back at its successor's address.

The price: a cluster of two that loses a disk waits for one command.

## What an address still does

A node without the voter's id that answers at the voter's address counts as an empty disk. That gives
no vote and no id. It only ends the wait for a wider quorum after a restart. Removing this too would make
an operator necessary whenever three voters restart together and one disk is empty. The model checker
shows the exact cost: with no old disk, any number of addresses may be taken; with three voters, one
old disk and one taken address lose a commit. The guarantees now count that as two faults.

## Wrong guesses

- The first version chose the acknowledged voter separately in each set of a joint membership. The model
  checker acknowledged for two voters of one set, and committed on too few disks. Its own history came
  from renumbering nodes, but a change from four voters to two could do the same. The voter is now chosen
  once for the whole membership.
- The model first let a declaration take effect on a running leader, which then added it to an earlier
  acknowledgment from a disk that was lost since, and forked the log. A real declaration needs a restart,
  and the model now has that step. **A command that declares a loss to a running leader would be unsafe.**

## What the random simulation finds

A third of the seeds move nodes to new addresses, and a third swap addresses. `make planted` runs both rows.

| fix taken out (`tests/planted`) | seeds run | seeds that fail | first |
|---|---|---|---|
| `voter-id-given-to-another-disk` | 260 | 3 | 53 |
| `moved-survivor-of-a-pair-waits` | 400 | 5 | 154 |

At first only 1 seed of 400 found the reused id, and only because the cluster was stuck afterwards. The
checker now requires directly that no two nodes send requests under one id.

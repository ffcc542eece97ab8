# 617. Two of three voters may restart once the third has stopped

Status: replaced by [1451](../1451-a-silent-voter-gives-up-its-vote.md)

Area: voters and members

As first built, this could lose commits. [624](624-a-mislaid-folder-during-an-absence.md) narrows the quorum, and changes how a lost disk is replaced.

## The problem

With one of three voters down, a restart of another stopped the cluster until the first returned. So did an emptied disk with two
exchanged addresses, although every node ran. A restarted voter may be an old disk, and the silent voter may have shared the newest commits with it.
[610](610-limits-that-cannot-be-removed.md) shows that silence cannot settle that. But the two others can agree beforehand not to commit with the third.

## The fix

When a voter's address has refused every connection for half a second, the leader records it in the membership as *excluded*, and once that has
committed, as *absent* (`absence.rs`). An excluded voter is sent no entries, starts no election, and never completes a proven majority. Every commit is then on
both of the others. At most one of those has an old disk, so the two are a quorum even if both have restarted.

When the voter answers again, or calls either of the others, the same steps are taken backwards. An old copy that still says "absent" therefore meets a partner with a newer log.
Every voter is made present before the voters change.

If one of the two loses its disk, the third must come back, which takes commits. The leader is elected by the usual rule for an empty disk, and then acknowledges
for the lost voter, as the survivor of a pair does, until the third is present.

| option | why not |
|---|---|
| remove the voter, and leave a pair | the number of voters falls, and one lost disk then needs an operator ([200](../200-voter-ids-are-never-reused.md)) |
| exclude any voter that is silent for long | one that was only paused or cut off is still proven, and must be able to form a majority when it returns |
| trust the refusal, and exclude nobody | a firewall can refuse too, and the voter behind it can go on to commit |
| the same for two of five | if one of the other three then stopped, the two could not be brought back, where four of five now go on |

## Tests

Those of the simulation's `absence.rs`, and `test_two_voters_go_on_through_restarts_after_the_third_was_killed`. The random seeds now draw closed ports, and an
outage with a copy from it. The model checker does not have this rule.

## The cost

A field in the membership. A voter that returns catches up two commits later. If a firewall refuses all calls to and from a running voter, and another voter stops
before that has been mended, the cluster waits for the voter that stopped. That is among the known issues, and is rarer than the stall that this removes.

# 602. A declaration of loss is sent to the running voter

Status: current

Area: voters and members

## The problem

With `--lost-voter` left on, the survivor of a pair led from an old copy of its disk, and confirmed commits were lost (consensus seed 32003840).
[320](../320-what-a-declaration-of-loss-can-promise.md) showed that no rule about a start-up option can prevent that.
The option also accepted another cluster's ids ([323](../323-ids-from-another-cluster.md)).

## The fix

`stratus declare-lost URL CODE VOTER...` sends the declaration to one waiting voter, and the option is gone. This is taken from 924554cb (kept as c66de0b).

- The code is the voter's incarnation id. Accepting a declaration begins a new incarnation, so a code works once, and no leader
  adds the declaration to an earlier acknowledgment ([200](../200-voter-ids-are-never-reused.md)).
- The declaration is in that incarnation's memory and nowhere else, so no copy of the disk has it.
- A voter's name begins with its cluster's id.
- Only the cluster folder's token works without a leader. Other tokens are in the ledger, and may have been revoked.

Followers no longer restart, so one could still name the lost voter as its leader, which cancelled the declaration. A follower now
names a leader only if its vote is of the term that it last heard.

## Tests

`a_copy_of_the_survivors_disk_never_acts_on_an_earlier_declaration`, `a_declaration_about_another_cluster_is_refused` and
`test_a_declaration_works_for_one_process_and_one_cluster`. The simulated operator now keeps its disk copies after a declaration, and
declares another cluster's voters by mistake. Every declaration arrives again at every node, four times a second.

## The cost

A survivor that restarts before the lost voter is replaced needs a new declaration. A command line that has the option is refused.

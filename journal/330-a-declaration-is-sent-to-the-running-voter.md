# 330. A declaration of loss is sent to the running voter

Status: replaced by 602

## The problem

A pair whose survivor kept `--lost-voter` on its command line elected two leaders when it was started from an old copy of its
disk (seed 20138 of the consensus simulation). [320](320-what-a-declaration-of-loss-can-promise.md) showed that no rule about a
start-up option can prevent that. [323](323-ids-from-another-cluster.md) showed that the option also accepted another cluster's ids.

## The rule

`stratus declare-lost URL CODE VOTER...` sends the declaration to one waiting voter, and the option is gone.

- The code is the voter's incarnation id, which is drawn each time that it opens its disk. Accepting a declaration begins a new
  incarnation, so a code works once.
- The declaration is in that incarnation's memory and nowhere else. A copy of the disk has no trace of it, whenever the copy is
  made. A failed flush reopens the disk, which may have been overwritten, so that ends the declaration too.
- A voter's name begins with its cluster's id.
- Only the cluster folder's token works without a leader. Other tokens are in the ledger, and may have been revoked.

| option | why not |
|---|---|
| apply the declaration within the running incarnation | a leader would add it to an earlier acknowledgment from a disk that is lost, which forks the log ([200](200-voter-ids-are-never-reused.md)). A new incarnation is the step that the model checker already covers |
| let the command fetch the code, and send to every voter | one command instead of up to three, but a copy of it in a start-up script would be the old option again |
| add each declaration to the earlier ones | state to carry between incarnations. The status names the declared voters again instead |

The cost: a survivor that restarts before the lost voter is replaced needs a new declaration.

## What an operator can still do wrong

A survivor that is started from an old disk waits, and names its lost partner. If the operator declares again, that is two bad
disks of two, and the voter cannot know. It now takes a deliberate command after the restore.

## Tests

The simulated operator no longer discards disk copies after a declaration. It declares another cluster's voters by mistake, as it did
before 323. Every declaration arrives again at every node four times a second for the rest of the run.

## Why three voters still wait after a swap of addresses with an emptied folder

A, B and C vote. C's folder is emptied, and B and C start at each other's addresses. A hears B at C's address, and an empty folder
at B's. Going on without an operator would be right here, but A hears exactly the same in this history:

1. A is cut off. B and C commit.
2. B is started from an old copy, at C's address. C is down with its disk. A new node takes B's address.

That is one bad disk, which is within the guarantees, and A and B would lose the commits. A machine label would not separate the two,
because the new node may be a second node of C's machine. So A waits for `declare-lost`. The scenario
`an_empty_folder_at_a_moved_voters_address_does_not_stand_for_a_third_voter` is the second history.

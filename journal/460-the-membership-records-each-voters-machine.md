# 460. The membership records each voter's machine

Status: replaced by 601

## The problem

[331](331-a-machine-never-gains-a-second-vote.md) found the voters of a recruit's machine in two ways: a voter that responded reported its
machine, and a silent one was looked up by its address in a list from the ledger. Simulator seed 1005500362 was the fourth failure
of that list, at about one seed in 5,000. A recruit took the address of its machine's voter, which was cut off. The ledger then
no longer had that voter at any address, the list was empty, and the machine got two votes.

Each earlier failure had added a special case. They had one cause: an address does not identify a node.

## Options

| option | why not |
|---|---|
| treat the voter at a recruit's own address as being on its machine | a fifth special case, and wrong when machines swap addresses |
| the leader remembers the machine that each voter last reported | a new leader knows nothing of a voter that is already silent |
| put the machine in the voter's id | cannot be corrected when a folder moves |
| **store the machine beside the address, in the membership** | chosen |

331 rejected this option for two reasons. It changes the stored format, which has not been released. And the record is wrong once a folder
moves, but so is the address, and the same entry now corrects both when the voter responds.

## The rule

A wanted voter has an address and a machine, and a member is wanted only if it has both. A recruit replaces the unwanted voters of its
machine in the step that promotes it.

That deleted the list of addresses, the distinction between voters that are wanted with and without a process, the wait for a wanted voter
that reports the recruit's machine, and the preference against the voter at a recruit's address.

## What remains

A folder that moves to another machine counts on its former machine until its voter has answered a leader.

## Tests

The nodes of the consensus simulation now report the machines that they share, where each used to report a label of its own.
The checks of both simulations are unchanged.

# 1006. The limits of the voters, tried again

Status: current

Area: voters and members

Each known issue of the voters has two histories that the nodes cannot tell apart, or an attempt that failed.

| known issue | where |
|---|---|
| a snapshot beside a mislaid folder, and one from three voters | [610](610-limits-that-cannot-be-removed.md), [872](872-a-log-knows-that-it-was-copied.md). [1001](1001-a-copy-that-is-written-in-place.md) and [1002](1002-a-copy-from-before-the-upgrade.md) fix what was not a snapshot |
| a silent voter and a restart; exchanged addresses; a restarted pair with an empty disk | 610 |
| two restarts beside a dead voter | [624](624-a-mislaid-folder-during-an-absence.md) |
| a firewall; a pair and a former disk; a drain; a moved node; four voters after a restart | [874](874-the-waits-that-remain.md) |
| a sound copy beside an empty disk | the first history of 610, with a copy for A in both: a sound one in the first, an old one in the second |
| four voters whose survivors kept running; a sound folder of 0.2.0 | below |

Clocks do not help with the first row. A's snapshot may end long before B stopped, but so does the disk of a voter that really stopped then.

## Four voters with two empty disks, and two that kept running

A and B are proven, and empty folders answer for C and D.

**Tried.** The leader declares C and D lost by itself. In the simulation the four then go on, but a second history loses 118 of 139 commands, with one bad disk at its end. C and D had a mistaken `--dir`, and get their own folders back.
A is rolled back, and B is cut off. A, C and D hold just what they would hold had nothing happened, and three of four must go on. Shrinking to the pair of A and B fails in the same way, as does any rule that commits on those two alone.

**Not built.** What is left is the rule of [870](870-a-pair-names-a-successor.md), in which every commit needs a successor's disk. A pair's survivor can write that membership by itself, because it is in every quorum. Here neither survivor is:

- B, C and D can win the term that A claims, so both must promise it first.
- If only A has the entry, A and two successors can commit, while B, C and D elect a leader on the old voters. So both must store it before any successor is sent it.
- One of them can stop between those steps, with the longest log and a membership that it may not yet act on.

That is a commit protocol of its own beside Raft, with new messages, and the model checker has no rule even for pairs. The wait loses nothing, and one command ends it.
Four voters exist while a fifth machine is down, and for a moment at the end of a drain.

## A sound folder of 0.2.0 whose log is ahead

**Tried** on real nodes with their labels removed: marking the folder without the check. The sound folder of [882](882-a-sound-folder-whose-log-is-ahead.md) then restores with every commit. But a later, compacted log undoes the restore, with four healthy nodes and no error.

Nothing else in the folder decides. The ledger has the entry at which each node last joined, but "recruited, and then all restart" and "all restart, recruited, and then each restarts in turn" put those in the same order.
The file `seeds` may name the node in both, since it keeps the addresses of former voters. To set the log aside, as [1003](1003-a-marker-gives-way-to-silence.md) does with a marker, would leave three voters waiting for a silent one.

The operator knows whether the folder was emptied first. If it was, `stratus restore` of 0.2.0 gives it the same mark, and nothing is lost.

## A running voter that is declared lost while the third is absent

B is cut off and declared lost by mistake, and A commits with C. A then hears from B, and is rolled back before B has heard from A. B holds what it would hold had it only been cut off while A restarted, and
[617](617-an-absent-voter.md) goes on there. So B counts as a bad disk until it has caught up, and not only until it is heard from.

# 4301. Four known limits that break no promise, or that no rule removes

Status: current

## A block that is computed once (K15)

A wrong result can be noticed only beside a second result. A block with no twin has none, and nor has one whose twin took the record, or died before its receipt left.
To have two results always, every block would be computed twice and every commit would wait for the slower one. P96 promises the opposite, and the guarantees assume sound processors.

One part could be fixed. If the sound holder's result was the one committed, the wrong one could still reach the next commit as a halo ([4300](bugs/4300-a-wrong-halo-entered-the-next-commit.md)).
What is trusted now is only the step whose result is committed.

The simulator therefore makes runners and twins wrong among all other faults again (K66). It excuses a wrong commit only if its digest is the reference's with exactly that step's flipped bit, and ends the run there.
A wrong halo, a wrong later commit, or blame for a sound machine fails. In a sound cluster a wrong twin has no excuse.
The audit's wrong twin still runs alone: it makes a whole process round wrongly, so beside other faults its commits would be wrong, and its checker cannot tell which.

## Flipped bits around a release (K11)

A fourth copy is released only while three other machines are listed, and after one of them has read its copy and found it sound. The value is then lost only if all three are damaged,
which also loses a value that never had a fourth copy. Two bad disks are promised, and not three. No rule can do better: a bit can flip after any check, so only a copy that is never released would be safe, and it would need four flips.
`a_fourth_copy_is_given_up_only_beside_a_sound_one` shows that three copies which are damaged before the check lose nothing.

## Two waits of 10 s (K33)

P28 promises that work goes on during a fault, with no operator, and in both cases it does so after 10 s while the fault lasts.

| wait | why it stays |
|---|---|
| A paused caller keeps a holder's share for large responses until its connection closes | The bytes are in the holder's memory until then, so more responses would pass `--memory` (P60). To close sooner would fail the reads of callers that are only slow. Steps and small reads do not wait |
| More silent nodes than a rack explains are taken for the leader's own backlog, until they are down | The leader cannot tell the two apart. A wrong guess would move the work of over a third of the cluster while the leader is overloaded, and the fault is larger than any whose loss is promised |

## A false quarantine, and a hot block (K50)

The first was fixed before it was listed: only a report ends a silence, which `a_silent_node_is_not_marked_up_by_a_rising_timeout` requires.

The planner kept a hot block whole in 9 of 7,344 made-up cases, all with at most one fast node ([1402](bugs/1402-fine-cuts-can-gain-nothing.md)). In each it made two plans with the block split, and its estimate of neither was
enough better than the old plan's. P63 promises that an overloaded block is split or moved, and not a split that gains nothing. Those cases were not run again.

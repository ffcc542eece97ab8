# 854. What became of the limits of 0.2.0, and which are new

Status: current, and corrected by [1342](1342-the-known-issues-and-the-limits-checked-again.md)

Area: checks and costs

The documents of 0.2.0 had 19 limits that narrowed an earlier promise. This table comes from reading the documents, the journal and the known issues.

| # | limit in 0.2.0 | now | entry |
|---|---|---|---|
| N1 | `--lost-voter` left on, and an old disk, elect two leaders | gone | 602, 611 |
| N2 | another cluster's voter ids are accepted | gone | 602 |
| N3 | a machine can hold two votes | gone | 603 |
| N4 | an empty folder at a moved voter's address counts as a lost disk | narrowed to that voter's machine. Known issue, shown unavoidable | 610 |
| N5 | a late first computation is trusted | gone. The steps that make a commit, with their halos, are still computed only once | 661 |
| N6 | an old copy from three voters allows no second bad disk among them | known issue, shown unavoidable | 610 |
| N7 | a new machine counts only once it votes, and a removal is a loss | shown unavoidable. No script | 610 |
| N8 | a pair that loses a disk needs an operator, as do four voters that lose two | gone while the pair's survivor runs. Otherwise a known issue: shown unavoidable for a pair with an empty disk, but not for four voters or a former disk | 604, 610, 852 |
| N9 | exchanged addresses and a lost disk need an operator | narrowed. Known issue, shown unavoidable | 610, 617 |
| N10 | one voter down and one restart stop three | narrowed. Known issue, shown unavoidable | 610, 617, 624 |
| N11 | a node whose members have all left cannot join | narrowed to a new or moved node. Known issue, shown unavoidable | 615 |
| N12 | a node refuses another cluster's folder | stays, since P54 forbids deleting it | 615 |
| N13 | a drain waits for a machine that is down | known issue. It conflicts with the promise about two lost disks | 615 |
| N14 | `lacking_copies` seldom shows 0 | gone | 684 |
| N15 | a lease's lost copies are not made again | gone for an expired commit, and any other is recomputed. Two other ways to lose a lease are known issues | 685 |
| N16 | on full disks a read waits for the run, and leases end | shown unavoidable where both do not fit | 689 |
| N17 | after a loss of room, recomputed reads answer 503, and copies never move | copies move, and a window whose cone fits in memory is computed there. For a larger one the 503 is a known issue | 689, 713, 717 |
| N18 | surplus copies are kept | gone | 686 |
| N19 | a burst can pass `--memory` | gone in the runs that were measured | 690 to 718 |

## Statements that were weaker than in 0.2.0

- With changed addresses and a lost disk, the guarantees allowed a command after two restarts of three voters, where 0.2.0 said three. The promise is back, and links to the known issue.
- A restore was said to refuse every folder with a newer log ([853](853-a-backup-of-0-2-0-over-its-folders.md)).
- `copysign` of a NaN differs from plain Python, and is none of the five exceptions ([762](762-usual-arguments.md)). It is now a known issue.

These refusals and waits are new. Each is the cost of a fix, and stays.

| what 0.2.0 allowed | now | entry |
|---|---|---|
| any empty folder at a missing voter's address replaces it | it needs the same machine label, or else `declare-lost` | 610 |
| a drain waits for a leader for ever | it ends with status 3 after 20 s | 607 |
| a run is admitted by the sum of the nodes' memory | it is paused if it does not fit on one node | 696 |
| data is admitted by the sum of the disks | it must have room on three machines | 675 |
| a run may pass its owner's disk quota | it is cancelled | 739 |
| changes go on while the log is blocked | they are refused once 8 MiB of lines wait | 724 |
| `storage_options` works from any account | on loopback, only from its own | 732 |
| an export replaces another on any file system | only where that is one step | 812 |

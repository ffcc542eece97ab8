# 974. The documents and the journal, checked against 0.2.0

Status: current, and corrected by [1342](1342-the-known-issues-and-the-limits-checked-again.md)

Area: checks and costs

## Every bug has an entry

Each of the 97 bugs of 0.2.0 has an entry that names a test, or a file of tests, which exists. Some names are shortened, and work as filters.
Six entries describe two or three bugs each: 602, 604, 634, 730, 793 and 794. [973](973-tests-that-fail-without-their-fixes.md) shows the engine's tests failing.

## Statements that are narrower than in 0.2.0

Every changed line of the README, SECURITY.md and the guides was read, up to becd7c8b. No guarantee about lost data or wrong answers is weaker.
These are narrower, beside those of [854](854-the-limits-of-0-2-0.md). Each is the cost of a fix.

| now | in 0.2.0 | entry |
|---|---|---|
| any token sees whether a forecast is stalled | the documented alert never fired | 631, 734 |
| a survivor that restarts needs a new declaration of loss | the option stayed on, and could elect two leaders | 602, 611 |
| a running voter that is declared lost beside an absent one counts as empty until it has caught up or restarted | it counted until it was heard from | 617, 624 |
| a copied folder beside empty disks waits, where they leave a bare majority | it could lose commits | 872 |
| a node does not start on a disk that cannot be read | unreadable pages were taken for free ones | 660 |
| a folder is emptied before a backup is put back, or the restore may be refused | the restore could be undone | 604, 873 |
| some Python is refused, or fails when it runs: the new rows of the guide's table of what to reword | it gave another answer than Python's | 756, 758, 761, 762, 940 |
| a model fails if the default quantum would lose a source | the source was lost | 764, 941 |
| a changed radar moment needs its original beside it, or NaN in its gaps | codes were taken for measurements | 797, 801 |
| a lease is refused beyond 1,024 for a user, or 4,096 for a simulation | older leases ended early | 911 |
| a batch may take an eighth of the smallest node's `--memory`, and at least 16 MiB | it could pass that node's memory | 711 |
| a run whose step does not fit beside its state is paused | the node passed its memory | 708 |
| an Arrow stream needs its end marker | half a table was acknowledged | 788 |
| a JSON body counts by its parsed size, and a change's path has a limit | they could exhaust memory, or go unlogged | 723, 735 |

## The known issues

| issue | why it stays |
|---|---|
| the two losses with a snapshot and an empty disk | a fix narrowed them (872), and two histories show the rest (610) |
| the waits of voters, of a drain and of a moved node | two histories each (610, 624, 874). **Not shown** for four voters with two empty disks whose two survivors have kept running: no fix was built |
| a token that is given to curl | no node takes part in the exchange (732, 927) |
| a rate times a field at its floor | a fix narrowed it, and two histories show the rest (941) |

## A node that is given another cluster's folder

854 says only that this limit (N12) stays. The node sees the same in two histories: the folder is a leftover, or it is a disk of a running cluster and the node was given the wrong cluster folder.
Reusing it is right in the first. In the second it takes a copy from the other cluster, and one mistaken script on all its machines takes every copy.
So the node refuses. The cluster treats it as a destroyed disk meanwhile, and does not wait for it.

## The unreleased work, read again

Twenty of its 54 journal entries and its changelog's fixes were compared with this tree, among them all that [820](820-what-was-taken-from-unreleased-work.md) assigns to other entries but 330, 331 and 460.
Two fixes had been missed, and are now here: [971](971-a-wrong-base-stopped-every-later-replay.md) and [972](972-a-fork-could-not-be-repeated.md). A list of the new source files shows none of its features in this tree.

| its entry | what it mended | here |
|---|---|---|
| 372 | child processes and the ledger are outside the memory pool | left, and not listed in 820. Children have limits of their own, as 0.2.0 documents |
| 430 | a file whose name is not UTF-8 | refused with an error that names it |
| 500 | an export of another iteration with equal cells | refused, as it should be |
| 324, 452, 530 | the defects that 820 left unstaged | 731, 647 and 635. The two audits on two cores were not repeated |

# 1141. What is weaker than in 0.2.0

Status: current

Area: checks and costs

Somebody who wrote none of it compared the documents with those of 0.2.0, and judged each statement of [974](974-the-documents-and-the-journal-checked.md).

## The statements of 974

| statement | is a promise weaker? |
|---|---|
| a copied folder beside empty disks waits | **yes, and it was not a known issue.** See below |
| a running voter that is declared lost beside an absent one counts as empty for longer | **yes.** 0.2.0 said "until it is heard from". It takes a false declaration, and then a second bad disk, to lose anything. It is the price of [617](617-an-absent-voter.md), which ends a wait |
| a survivor that restarts needs a new declaration | yes: P49 says one. P48 forces it |
| any token sees whether a forecast is stalled | yes, by one bit ([937](937-two-sentences-of-security-md.md)), until 1082 restored the sentence |
| a folder is emptied before a backup is put back | yes: one more step. Two known issues have what is left |
| a model fails if the default quantum would lose a source | yes: 0.2.0 said that this is no error. The sound models that stop are a known issue |
| a batch may take an eighth of the smallest node's memory | yes, where nodes differ in size and one has under 2 GiB. 0.2.0 measured it against the gateway alone. It keeps P60 |
| a run whose step does not fit beside its state is paused | yes: it waits where 0.2.0 went on. P60 forces it, and nothing fails |
| a lease is refused beyond 1,024 | no. The 429 is retried, and a lease that was granted now lasts, as P6 says |
| a node does not start on a disk that cannot be read | no. 0.2.0 promised nothing for such a disk |
| some Python is refused | no. P64 allows a `ModelError`. The table of what is accepted is the same, but has more exceptions |
| a changed radar moment needs its original | no. P69 allows a refusal |
| an Arrow stream needs its end marker | no promise, but an input that was taken is refused. P18 forces it |
| a JSON body counts by its parsed size | the same, and P60 forces it |

So it is not true that nothing is weaker. Each of the eight buys a right answer, kept data, the bound on memory or an alert, except the second.

## A sound copy beside an empty disk

Three voters stop. One folder is moved by copying it, and another disk is lost. That is one bad disk. 0.2.0 goes on, and this release waits for `stratus declare-lost`: we ran both.
[872](872-a-log-knows-that-it-was-copied.md) has that as a cost. It breaks P25, so it now has a line in the known issues, and the script `copied_folder_and_an_empty_disk_stop_three_nodes.py`.

A and B answer with their disks, A's is a copy, and C's is empty.

1. A's copy was made after A stopped, and C's disk was lost.
2. A's copy is old. A and C committed without B, and C runs on a mistaken `--dir`.

The nodes see the same, and going on loses commits in the second, as 0.2.0 did. We keep the wait.

## The 19 limits

| limits | in the documents now |
|---|---|
| N1, N2, N3, N5, N14, N18 | gone |
| N19 | gone from the documents, but **seen again** once the audit allowed nothing over `--memory` ([1144](1144-the-fifth-check-from-outside.md)) |
| N4, N6, N8, N9, N10, N13, N17 | known issues |
| N11 | a known issue. Its line left out a node that was removed before 64 others left, and now has it |
| N7, N12, N16 | shown unavoidable in 874, 974 and 689 |
| N15 | gone, but for leases that outgrow the disk ([910](910-a-leased-commit-gets-a-third-copy-before-it-expires.md)). The two known issues that 854 names are fixed |

`docs/promises.md` named none of the limits that are no known issue, and so said more than is true. It now has a table of them.
Its 78 rows are those of 0.2.0, but for the new command in P49. Every test that it names exists.

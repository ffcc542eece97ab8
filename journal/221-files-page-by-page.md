# 221. Files of a bounded size, repaired page by page

Status: current

**Problem.** Two faults of the [archive](125-archive-of-ids-and-commits.md) had one cause: a segment was one file, and a
file had one list of holders.

- A node that lacked one page held none of the file. Three flipped bits, in different pages on the three holders, lost the file
  though every page had two sound copies. The simulation could never take a batch again.
- After a year, three nodes would hold most of 25 GB. A drain of one of them would send it all to one other node.

## Repair

| option | verdict |
|---|---|
| Holders for each page | 400,000 entries a year in the ledger. |
| Ask every node for a missing page | 400 requests for a page, and a drain could not know that it has the last copy. |
| List the nodes that have *some* pages | A repair could not tell a lost page from a slow answer, and would retry it for ever. |
| **List those nodes with their ranges of pages** | Built. The list is empty while nothing is damaged. |

Only a whole file counts as a copy. Reads, repairs and drains use the holders of each page. A node with some of the pages is
the first choice to make the copy, so one flipped bit costs one page of traffic.

## Size

| option | verdict |
|---|---|
| Stop merging at a size | A check of an id reads each segment, so its cost would grow with age. So would each fork's list of segments. |
| A list of files in each segment | Each fork copies the list: 400 ids after a year. |
| **Files with consecutive ids** | Built. A segment has its first id and the number of pages in a file, so a fork costs no more than before. |

A file has at most about 64 MiB, and holders of its own. A year's 25 GB is 400 files, which add an estimated 20 kB to the ledger.
A node of 400 then holds about 200 MB, and its files go to different nodes when it drains.

## What remains

- One node still does a whole merge, and starts again if a holder of any of its new files restarts meanwhile.
- The ledger grows by one file for each 64 MiB of archive. The archive itself grows for the life of a simulation.

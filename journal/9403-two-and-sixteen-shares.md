# 9403. Two shares a machine, and sixteen

Status: current. It continues [8501](8501-sixteen-shares-on-small-disks.md).

**The questions, for twelve machines of 8 cores.** Does a machine's part on 200, which is two shares, take under 8 s with the faults? And do sixteen shares take at most 2.2 times as long as eight?

These are forecast days, one run of each. Every sampled iteration was right. The last three rows are from the same twelve machines, which were quiet.

| shares | build | family | cycles, s | flushed in a cycle, GB | the slowest 1% of reads, s |
|---|---|---|---|---|---|
| 2 | 6dd20dea | 25 | 10.7, 10.9, 11.9, 15.2, 10.6 | 24 | |
| 2 | b447e205, with 9400 to 9402 | 26 | **7.1, 7.0, 7.3, 6.8** | 26 | 0.29 |
| 8, with no retention | the same | 26 | 19.9, 21.6 | 95 | 0.49 |
| 16, with no retention | f863eef8 | 26 | 55.3, 74.1 | 312 | 0.57 |

## Two shares

They meet 8 s on family 26: about 1.1 s of ingest, 0.9 for the first iteration, 0.085 for each other, and 0.5 for the lost machine. That build has three states on every twin, and not the relief of journal 9200.
The first row has other processors and a machine that lost up to 47% of its time, so the two rows do not give a gain. Family 25 was not run again.

With eight shares, the nodes of that build held 242 and 237 bytes a cell at the cycles' ends. The largest held 13.3 GiB. Twins that keep five states take 32 more.

## Sixteen shares

**They now finish, and miss the target: 3.4 times as long as eight,** though with another build. Only the faulty nodes were declared late, so the cascade of 8501 is gone.

The disks' size is the limit. A budget of 19 GB is 14.9 raw states, of which the leader holds 4.5 or more for the anchor and its batches. What is left allows chains of two raw blocks, so twice the cells flush 3.3 times the bytes.
With one machine lost it allows only one or two open iterations. Computing, sending and flushing then no longer overlap, and an iteration takes 1.2 s where it took 0.65.
In the second cycle a node waited 15 s for copies and 9 s for others' commits.

**The default retention is still refused.** We had hoped that anchors could be counted at their coded size, which is 0.72 of the raw.
Even so, three anchors and the one that replaces them take 8.6 states, and their batches 3.3 or more. The next commit and a replay take up to 8. No rule fits that in 14.9.

**Next.** Count open iterations at the size of the last commit's records also where the disks are tightest, so that the window stays at six. Or give such a machine 40 GB of disk.

# 293. What the full ageing run showed

Status: current; its account of the time of a restart is corrected by 328

`PYTHONPATH=tests python -m ageing` on an idle virtual machine with 8 cores takes 20 minutes. An earlier run at half
the scale, on busy cores, had shown memory growing by 29% ([222](222-verifying-archives-after-joining.md) has its times).

| | 200,000 batches | 2,000,000 batches |
|---|---|---|
| median node's memory, MB | 25.9 | 26.2 |
| largest node's memory, MB | 32.6 | 34.9 |
| an iteration, ms | 2.1 | 2.0 |
| a join with an empty disk, ms | 21 | 20 |
| bytes read before joining, MB | 2.3 | **3.4** |
| a restart and one iteration, s | 0.96 | **1.29** |

Memory does not grow. A restart of 1,000 nodes took 27 s, and the largest node 118 MB.

**Bytes read.** The scan map has a fixed number of zones, so a zone grows with the file. The live records of a young node
were 620 pages in about 130 runs, and each run costs up to one more zone. That adds 0.4% of the file, without bound.

| option | why not |
|---|---|
| keep small records together when allocating | it changes where every group is written, just before a release |
| always list runs, and merge the nearest when they do not fit | with thousands of runs it reads far more than the bits do |
| **list the runs while they fit in the page, and otherwise write the bits** | |

A second full run then read 2.33 MB when young and 2.34 MB when old. A node with more than 509 runs still reads up to one zone around each.

**The time of a restart.** We had suspected the scan of the archive. The logs of a restart show that the scan begins after
the node has joined, and that the first iteration takes only 0.05 s. The rest is the voters' log: 0.43 s to open it, and
0.48 s to apply its entries. The log is compacted at 8 MiB, so this time is bounded, and it should rise and fall with each
snapshot. The ageing run compares two clusters at unrelated points of that cycle, so its limit on this time may fail with no growth.
That is not established: the second run gave nearly the same times, 0.98 s and 1.29 s, and the run still fails on them.

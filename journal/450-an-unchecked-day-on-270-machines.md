# 450. Four cycles on 270 machines, whose answers were never checked

Status: current

`python -m bench --hosts ... --size real-load --scenario forecast-day --limit skip` ran on 270 one-core VMs, on aca802cc.
**The run was cut off, and only four of its five cycles were logged. Its answers were never checked.** The benchmark checks answers
and reports reads only after its last cycle. So all that remains is the line that each cycle logs, in
`day-270-unchecked.jsonl` (in the history, as `bench/results/day-270-unchecked.jsonl`). The results of a day at full size were lost altogether.

| unchecked | cycle 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| the cycle, s | 36.2 | 38.0 | 36.6 | 36.7 | not logged |
| ingest, s | 9.9 | 8.5 | 8.7 | 8.6 | |
| the first iteration, s | 2.7 | 2.7 | 2.5 | 2.6 | |
| the other 49, s | 23.7 | 26.8 | 25.3 | 25.5 | |
| the mean node's computing, s | 17.2 | 16.0 | 16.0 | 16.2 | |
| the mean node's waiting, s | 8.9 | 13.3 | 11.5 | 11.6 | |
| waiting, as a share of those two | 34% | 45% | 42% | 42% | |
| the longest gap between commits, s | 0.9 | 1.3 | 1.4 | 1.5 | |

A node was destroyed in each of the four cycles, and every batch took part from its cycle's first iteration. The highest peak of
a node's memory was 1.41 GiB. The leader used 0.26 to 0.34 of its core.

## What is not known

- **Whether the cells were right.** Neither single iterations nor the window through the first cycle were compared with the judge.
  The seed and the windows' digests are lost, so that cannot be done later.
- The fifth cycle, and therefore the day's slowest.
- How many reads failed, and how long reads took.
- Whether any machine was lost during the run.

## What follows

**These figures do not meet the target of 40 s**, which is for the slowest of five checked cycles. The last checked days on 270
machines remain those of [193](193-270-machines-again.md), on e9d5464: 42.3 s at real load, and 64.0 s at full size. The four cycles
suggest that the later commit is faster, but the two did not run in turn or on the same machines. The waiting share would miss its target of
25% in every cycle. No further large run was made for this release.

# 4. When to take over, and when to wait

Status: replaced by 152

**Problem.** A late node's blocks can be run by the holders of their copies at the cost of one small
entry in the log. So the first policy was eager: 150 ms of silence, or two windows at under 0.3 of the
usual speed. On one box that looked fine. On separate machines
([journal 47](047-first-separate-machines.md)) it was the largest cost of the cycle, and under
`forecast-day` it ran away: a takeover made the nodes that took over look slow, and they were taken over in turn.

**The wrong guess** was that a takeover is cheap because the data is already there. The state is, but it
has to be decoded; the observations have to be fetched; the chain of differences starts again with a
whole block; and all of it is undone when the node returns. On these links that is two to three
iterations.

All figures are for real load on one-core VMs with links of about 75 MB/s, one run each, with every
check passed: `python -m bench --hosts ... --size real-load --scenario ...`.

## What we changed

| rule | before | now |
|---|---|---|
| a kill | seen as silence | the leader keeps a question open at each node, which ends when the process does |
| silence | 150 ms | an iteration, at least 300 ms, plus three times the usual delay of reports |
| a stuttering process | the mean lateness of heartbeats | a burst of short timers after a late one; nearly all must be late |
| a new speed | the better of two windows | the mean of 4 to 12 steady windows, 4 standard errors from the old |
| a collapse | any node under 0.3 | not while a takeover settles, nor if many collapse at once; it comes back to a share that fits |
| an unreadable commit | replayed after 1 s | once the wait has cost as much as the replay would, or its holders are down |
| repair | at full speed, on the lost node's partners | scattered over the cluster, resting while iterations run |
| the initial state | placed by key, then moved | loaded where the first plan runs it |

| 24 machines (commit floor 63.6 s) | eager (f940fc5) | patient |
|---|---|---|
| `calm` | 82.8 s | 68.9 s (c063145) |
| `forecast-day`, each cycle run | 169, 117 s | 81.5, 75.4, 71.2 s (1e2688f) |
| nodes declared late in its first cycle | 71 | 3 |
| state moved in that cycle, in whole states | 10.2 | 0.57 |
| slowest 1% of reads | 1.9 s | 0.44 s |
| largest node's peak memory | 2.4 GB | 0.98 GB |

A whole day of five cycles on 16 machines (44d660c) then took 80.2, 73.3, 67.3, 69.7 and 67.3 s, where a
calm cycle takes about 50. None of its 14,315 reads failed.

One of these fixes made a worse fault. A new leader started a probation for every node that it found
late, itself included, and so handed over; the next did the same. When every disk had been full for a
moment, 14 of 16 nodes stayed late for as long as we watched. A leader now serves no probation of its
own making.

## What is still missed: a different node paused in every iteration

Each commit pauses another node for two iterations' time. A barrier would cost 200%; the target is 50%.

| 16 machines | calm | with the pauses | cost | declared late | state moved | steps repeated |
|---|---|---|---|---|---|---|
| wait an iteration (kept) | 53.5 s | 102.1 s | **91%** | 25 | 1.9 | 1% |
| wait a fifth of one (commit c02ee9c, removed in the next) | 54.6 s | 110.4 s | 102% | 49 | 4.1 | 8% |

Taking over sooner loses, because the takeover lasts as long as the pause. With 14 neighbours each, a
pause reaches everyone within an iteration, and the window only lets two pauses overlap. To do better, the
second holder would have to be computing already, which doubles the arithmetic
([journal 6](006-send-or-recompute.md)).

## The other stragglers, on 16 machines (e1e780b)

| | calm | with the fault | cost |
|---|---|---|---|
| one node at a tenth of its speed | 49.2 s | 53.8 s | 9% (losing a sixteenth of the cluster is 7%) |
| the busiest node paused from iteration 25 on | 48.0 s | 50.5 s | 3.5 iterations |
| one disk at 5 MiB/s, a tenth of its need | 52.2 s | 61.8 s, then 55.2 s | 18%, then 6% |
| one link at 60 Mbit/s, a tenth of the others | 52.2 s | 69.2 s, then 59.4 s | 33%, then 14% |

A slow disk or link has to be found out under work, so its first cycle costs more than the 15% aimed at.
If *every* link is slow (100 Mbit/s), reports wait behind copies, and nodes are still declared late
wrongly. That is not solved.

[Journal 76](076-what-to-believe.md) has later rules and figures.

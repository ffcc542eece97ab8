# 1762. A machine that loses its cores to its host

Status: current

**Problem.** With [1760](1760-where-a-forecast-day-waits.md) and [1761](1761-a-takeover-uses-every-link.md), a forecast day on 50 VMs took 28.9, 23.3, 29.8, 23.9 and 30.4 s.
The mean node stepped for 0.22 s in an iteration, but for up to 45 commits in a row the last receipt came from one node, and they took 0.4 to 1.2 s.
In the worst spans that was the VM whose host had taken most of its time.

| cycle | time stolen from that VM | its jobs, as a share of its threads' time | the median node's | it had steps queued | the median node had |
|---|---|---|---|---|---|
| 2 | 32% | 57% | 66% | always | 89% of the time |
| 3 | 55% | 51% | 19% | always | 36% |
| 5 | 39% | 58% | 39% | always | 62% |

A speed came from the wall time of jobs. But such a VM loses much of its time between jobs, probably when it wakes a thread on another core. In cycle 2 the node
that all waited for seemed less busy than the median. In cycle 5 its speed fell from 81 only to 76, and no plan was worth that.

Cycle 3 was corrected. That plan also gave the returned node the rest of its share, which took 2.3 s of fetching and page faults.

**The rules now.**

- For its speed, a thread is busy while a step is due for it. Verdicts on stragglers still use the time of jobs, so no more nodes are declared late.
- Where blocks have twins, a correction within a cycle raises no speed. The slow node's blocks then go to many nodes.

**Not measured.** We cannot make a host steal time, so the first evidence will be the next day at full size. A fall that lasts under 5 s is over before it is corrected:
a speed takes 3 s to sample, and a plan begins six iterations later. Only a twin that served halos in its runner's place could hide that, and the commit would still need the slow machine's flush.

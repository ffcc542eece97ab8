# 10501. A stencil of 512 x 512, reads on 1,000 nodes, and 2,000 forks

Status: current. It continues [9501](9501-small-models-reviewed.md), [9400](9400-requests-for-rows-share-a-pass.md) and [7801](7801-ordinary-runs-take-turns.md).

Unless it says otherwise, each figure is from 32 quiet cores of an AMD EPYC of family 25. The new build is 869fb34d, with timers in its reads.

## The stencil is 2 to 3% slower, and not 20%

The heat model of `bench.small_runs` ran 1,500 iterations on eight nodes, in turn. These runs checked no answer.

| | 7741e765 | the new build |
|---|---|---|
| commits a second | 449, 414, 428 | 435, 409, 417 |
| processor ms a commit | 30.9, 32.6, 32.0 | 32.4, 35.2, 34.0 |
| of those, in the threads of steps | 4.4, 4.7, 4.6 | 5.1, 5.6, 5.4 |
| in the protocol's threads | 9.2, 9.5, 9.4 | 9.5, 10.4, 10.1 |
| commits a second on four overloaded Zen 5 cores | 18, 20, 17 | 17, 18, 19 |

The calls to the system and the bytes written differ by under 4%. Steps now verify their inputs and are sampled, which probably is their extra cost; that was not switched off to see.
The pairs of 9501 ran while the host's load fell. On a busy host, one pair of ours was also a fifth apart, with the new build ahead, and the next pair the other way. Nothing was changed.

## Reads on 1,000 nodes wait for the leader

**A wrong guess.** A window spans 46 nodes there, and commits come five times a second. So we expected that reads with no lease come too late three times, and then take a lease.
We built a rule that leases at once during a run, if the window spans over eight nodes or a first attempt has taken 0.2 s. It is the commit "reads: take a lease at once where a read could come too late".

`python -m bench --nodes 1000 --size stand-in --scenario forecast-day --cycles 1 --limit skip --check windows` ran once for each row, and each answer was right.

| | the cycle, s | a typical read, s | the slowest 1%, s |
|---|---|---|---|
| 7741e765 | 39.6 | 0.22 | 2.14 |
| the new build | 19.0 | 0.51 | 2.04 |
| with the rule | 20.4 | 0.54 | 2.37 |

The nodes of the new build timed each part of 2,345 reads, including those outside the cycle.

| part | typical, s | the slowest 1%, s |
|---|---|---|
| asking the leader what is newest, and applying its entries | 0.21 | 1.33 |
| gathering the window | 0.06 | 0.21 |
| with the rule: taking the lease, during the run | 0.44 | 1.81 |

**Only four reads came too late.** The time goes to the round through the leader and its voters, which share the cores with 1,000 busy processes. A lease makes that round too, so the rule was removed.
We did not divide the round further. The slowest reads equalled 7741e765's in this cycle, and were 3.6 s in the two of 9400. **The target, half of 7741e765's, is missed.**

## 2,000 forks do not hang, but miss the target

`python -m bench.disturbances sweep` ran once. Calm cycles took 3.8, 3.5, 3.3 and 3.7 s. Beside the sweep they took 5.3, 5.1, 4.7, 4.2 and 4.2 s, and the first two included the 2,000 requests to run.
**That is 1.46 calm cycles, against a target of 1.25.** The run was stopped after 150 s, while it waited for the forks.

The sweep is slow, and that is probably why an earlier try timed out. Each fork is planned, fetches its rows, and commits ten iterations. A fork whose turn ends beside the forecast
goes to the back of its user's line, so the first forks end last, and a wait for them looks like a hang. With 900 forks done, four nodes held 4.9 GB.

On four overloaded Zen 5 cores with four nodes, **all 2,000 ended with the reference's bits,** 207 s after the forecast had stopped. In that run each was deleted once it had been checked.
There the forecast had a quarter of a share, and its cycles of 1.5 to 1.9 s became 3.3 to 8.5 s. In another try, 2.2 to 3.2 s became 4.7 to 8.4 s.

Two costs are known, and were not measured apart. Every entry examines the runs that have turns. And nothing is throttled between a cycle's last commit and the next one's prefetching, which a small forecast may never begin.

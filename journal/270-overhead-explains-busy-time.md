# 270. A node's overhead explains its busy time

Status: current

**Problem.** The straggler detector ([journal 152](152-one-measure-of-slowness.md)) blamed healthy nodes in two
situations. Each false verdict cost 3 to 10 s, and each situation had been given an exception with no test.

| false verdict | exception | its worth on one-core VMs, at real load |
|---|---|---|
| a client fills the link of a node's machine | no link counts while batches arrive (22c7dc6) | with one client on 24 VMs, verdicts in 3 of 6 first cycles before and 0 of 3 after; 3 to 4 s each |
| after a takeover, the partners decode while the other nodes wait | only being stopped counts for 5 s after any node is degraded (10e61e0) | simulated only: 66.9 to 57.4 s on 400 machines |

Both exceptions switched the detector off for the whole cluster. So a slow link could not be found during ingest, when
finding it is cheapest, and a node that fell silent often hid every other straggler.

## The rule

The two cases have one cause. The cluster gave the node duties other than steps, these occupied its processor, and so its
steps, writes and responses took longer than their own work explains. A node now reports that overhead. A resource
stands out only if it is busy for three times the largest of: its work, the median node's use of it, and the overhead.

- For the processor and the disk, the overhead is the processor time of the protocol's thread and of sorting and decoding.
- For the link, it is the time for which the protocol's thread ran or waited for a core, since a response waits for that
  thread. A client on the same core shows only as such waiting.
- Nothing explains being stopped.

**Not chosen: waiting for a core excuses the processor too.** That would be one number in place of two. But a process
that is starved by a quota or by another program also waits for a core, and its steps should be taken over.

**Not chosen: count busy time for a third whenever data is being moved,** as is done outside a run. A full-size ingest
lasts 9 to 11 s, which is long enough to be blamed at a third. A slow disk would be found three times later.

**Not measured:** one client for 25 nodes, and more than 16 machines. With four clients, the leader's lag reached 0.9 s of
the 2 s limit on a forecast day, where it shares its core with the benchmark's driver. A client that fills a real network
card and leaves the processor idle is not excused by this rule.

The third new rule was not about health: no correction in the last 15 iterations before the observations change
(faa6496, 30.5 to 29.0 s). It stays, and now has a scenario.

## What the logs showed next

All figures are from 16 one-core AMD EPYC VMs: `python -m bench --hosts ... --size real-load --scenario forecast-day`.
Runs of one build scatter by about 2 s, so the events in the leader's log are better evidence than the cycles.

| change | before | after |
|---|---|---|
| A late report no longer excuses being stopped, and a silence no longer erases the lag (48248d1) | the throttled node was found after 7 and 8 s, in iteration 5 | after 2 to 4 s, in five runs |
| A request moves to another holder when its source is found slow (e591172) | ingest took 5.9 s | 4.2 to 5.9 s, in five runs |
| Both, together with other changes to the kernel and to ingest | the first cycle took 53.4 s and the second 38.0 s | 36.9 and 34.1 s |

The first row is why a forecast day's first cycle was its slowest. A node at a tenth of its speed reports late, and a
late report was forgiven as a single pause. Each timer adds at most 233 ms to the time stopped, so a single pause never
needed that forgiveness.

**Did not pay: no sample of speeds across a takeover** (5d5e0d8). After each of six kills, such a sample led to a second plan
within 3 s, which moved 68 to 113 blocks. With the rule there was none after two kills. But cycles took 35.5 and 37.2 s with
it and 36.9 and 34.1 s without, so we removed it. The kill itself makes one iteration last 1.5 to 3.1 s in place of 0.5 s.

**A choked link shows as silence or as failed requests,** and neither set a speed, so the node returned with a full share
and failed again. Now every quarantine during a run sets the least speed, except one for a failed disk. The price is that
a node which was really cut off needs about five periods, 15 s, to get its share back.

**A mended disk got its share back too slowly.** Where every disk is always busy, a low speed was raised by 12% a period,
which takes 80 s from a twentieth. A scenario failed on one seed. We guessed that the threshold for a busy disk had been
missed; the trace showed that it was met in nearly every period. A raise now covers a third of the way, as a logarithm.

## The cost of each fault

Real load on the same 16 VMs, with `--scenario` as named. Single iterations were checked in every run.

| fault | target | the three runs | |
|---|---|---|---|
| `slow-node` | 15% | 4, 8, 12% | met |
| `rotating-pause` ([journal 271](271-who-takes-a-backup-step.md)) | 50% | 80, 58, 61% | **missed** |
| `lost-block` | 12 iterations | 16, 21, 14 | **missed** |
| `calm`, one disk at 5 MiB/s | 15% | 24.4, 27.1, 27.2 s: 3, 15, 15% | at the limit |
| `calm`, one link at 60 Mbit/s | 15% | 29.5, 25.3, 30.5 s: 25, 7, 29% | **missed** |

The first three rows are of 5463257, apart from each first run, which is a few commits older. They compare a cycle with the calm cycle before it. The disk
(dd2e3d5) and the link (5463257) were capped from the start, and are compared with 23.7 s, the median of six calm cycles of
5463257. The disk's build has a faster kernel, so its cost is understated.

**The slow link is still found late.** In all three runs the choked node fell silent, came back with its share because a first
silence is forgiven, and lost the share only after a second silence or a verdict, about eight iterations into the cycle. In an earlier
run it was already quarantined when the cycle began, and cost 2%. Not tried: a node that returns from a silence could report whether
its process was running meanwhile. If it was, its link is to blame, and the first silence need not be forgiven.

**A slow link on a client's machine is a different fault.** We first capped such a machine by mistake. The client's 96 MB
need 13 s at that rate, and ingest took 39 s, probably because the client's hedged requests shared the link. The cluster
cannot help that client, and we did not change its hedging.

**Lost blocks that touch are rebuilt on one node,** 47 iterations in sequence, so the cost depends on how many dense blocks
the two nodes shared. The three runs above gave the largest groups to the fastest nodes. One earlier run without that cost 11
iterations, so it showed no gain and was removed.
Splitting a group gains nothing, because each part's cone covers the whole group within ten iterations. Not tried: a planner
that gives touching blocks different second holders.

# 8400. A silent leader is missed after 0.4 s, and its successor keeps the plan

Status: current. It extends [17](017-failover-time.md) and [1501](1501-a-lost-rack-costs-one-timeout.md).

**Problem.** A paused or cut-off leader stopped commits and reads for 2.1 s, and a killed one for 0.3 s. Three waits followed each other.

| wait | before | now |
|---|---|---|
| the election timeout, and the election | 1.34 s | 0.60 s |
| the new leader's wait for a report from the old one, whose blocks it must take over | 0.6 s, and 0.01 s for each member | 0.075 s |
| a plan from new samples, before any iteration opens | up to 1.5 s, if the silent node holds a parcel | none |

The first row is the median of 200 simulated tries, with flushes of up to 5 ms. The other two are the settings.
On eight real nodes on four busy Ice Lake cores, the longest gap in commits was 0.78 and 0.77 s in two runs, with the first two changes. The slowest reads took 0.64 and 0.82 s.

## The rules

1. A voter misses a leader after 0.4 s, plus twice the longest lateness of the last 30 to 60 s. The old timeout is the upper limit. A stall of the voter's own process counts as lateness.
   The leader's checks of its quorum count as heartbeats. No rule of voting changed: the voter ends its stickiness and sends a pre-vote, as it does when a connection resets.
2. A new leader declares its predecessor silent once most members have reported and it has not, if it had been silent for 0.3 s. One that handed over has answered, so it gets the usual time.
3. A new leader adopts the plan of the open iterations. It used to plan as at the start of a cycle, when any gain of 6% moves twins.

| other option | why not |
|---|---|
| a shorter timeout on Raft's own heartbeats | They wait behind a follower's flush, so a disk that suddenly becomes slow would cause an election |
| a timeout that follows the round trip | A leader is silent because it stalls, which no round trip predicts |
| nodes report a leader that does not answer them | A leader's main thread is often busy for longer, and a successor's would be too |
| 0.3 s | It is only two missed heartbeats. Not tried |

**The price.** No detector can tell a pause of 0.7 s from one that will not end. So on a cluster that has been punctual, a leader's first stall of 0.4 to 1.2 s now causes an election, where it caused none.
Slow disks and links cause none: the simulation's older cases pass unchanged, as do flushes that jump to 900 ms and delays that jump to 300 ms.

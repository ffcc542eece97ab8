# 7801. Ordinary runs take turns

Status: current

**Problem.** Beside 250 tiny forks the forecast's cycle took 5.5 times as long, and beside 600 it did not end. 92% of the protocol's thread was in `Cache::need`, which walked every active run for each cached block.

## Each change alone

Three nodes of one thread shared three cores of a busy machine. The forecast had 2.5 million cells, and 600 forks of 8 users were asked for 40 iterations. The figures are processor seconds of the nodes' protocol threads,
from one run each. A calm cycle took 1.1 to 1.6 of them.

| change | asking for the runs | the next two cycles |
|---|---|---|
| none | 21.3 | 55.0, and not ended after 25 s |
| the cache looks forks up by their first commit | 11.5 | 14.9, 21.9 |
| forks share a kernel | 17.9, and 4.3 less in compiling threads | 51.5, and not ended |
| **the queue** | 1.9 | 2.2, 2.1 |
| the queue and the cache | 2.1 | 2.2, 1.8 |
| all three | 1.6 | 2.1, 1.6 |

**A wrong guess** was that the walk was the cause. Without it a cycle still cost ten times too much, since the ledger, the leader and every worker each visit all active runs at every entry. With the queue, the walk hardly matters.

## The queue

| option | outcome |
|---|---|
| make every visit incremental | admission, disk space and the throttle each compare all runs. Not built |
| queue only in the leader's memory | the runs would stay active in every node's ledger. Not built |
| turns counted in commits, by the ledger alone | a slow or paused run would keep its turn for ever. Not built |
| **the ledger holds the queue, and the leader gives the turns** | chosen. The policy is then no part of the stored format |

- A queued head's goal is the last iteration that it had open. That number is stored: `Reassign` empties and refills the open iterations, so deriving it would drop iterations whose receipts the leader keeps.
- A queued run gives up the disk space of its next anchor, since only active runs yield theirs to a forecast.
- A run's first iteration is never throttled, so beside a forecast only two turns begin in a second.
- A turn that has only waited for memory does not end. Both queues have turns of 20 s, and a run could otherwise lose its place in one each time that it neared the front of the other.
- A user with no turn always gets one, so another's runs that hang cannot hold her up. Her own can, until she cancels them.

## Where the cost moved

With 2,000 forks of 40 users, the profile of a cycle was flat. But once most of them had run, each node held their rows and chains for a while, and walked those.

| walk | share of the protocol threads' samples | change |
|---|---|---|
| all rows at every entry, and again for each evicted simulation | 17%, late in the sweep | rows are kept by run |
| all chains every second, with two searches for each | 24%, in a cycle after the sweep | no searches, and less often on a node with many chains |

Together these took the two cycles after the sweep from 3.2 and 3.1 s of the protocol threads to 2.2 and 1.9. They were not measured apart. The sweep's own 55 s did not change measurably, on a much busier machine.
Beside the 2,000 forks, cycles took 2.1 to 3.7 s of those threads in four runs. In the two that were left to finish, every fork ended with the reference's bits.

**What remains.** Each entry still visits the 32 or more runs that have turns, although beside a forecast most of them rest. That adds about 0.3 s to each node's protocol thread in a cycle of 50 iterations, whatever the forecast's size.
Ending those turns at once would save some of it, but the throttle's windows would then have to count queued runs.

**Tests.** `scenarios/sweeps.rs`. Random seeds have too few simulations to fill the queue, so 90 were run once with one turn of 0.3 s, and passed.

# 9001. Fifty machines and two hundred, after the changes of 9100 to 9700

**The question, which only many machines can answer.** Twelve machines seldom have a starved host or a stalled disk, and fifty always do.
With relief in the open iterations, three states, a cheaper ingest and the checks of cells, where does a full cycle's time go?

Each day ran at full size, on virtual machines of 8 cores and 32 GB. Single iterations were checked in five windows of every cycle, and were right in all.

| build | machines | cycles, s | ingest and the first iteration, s | processor s | flushed, GB | declared late |
|---|---|---|---|---|---|---|
| f863eef8 | 50 of Zen 4 | 28.0, 41.0, 46.5, 48.8, **49.9** | 7.7 to 19.2 | 6,200 to 6,900 | 384 to 533 | 2, 6, 7, 3, 9 |
| bb832eb9 | 50 of Zen 3 | **31.8**, 29.3, 30.2, 29.8, 30.1 | 8.1, 7.3, 6.8, 6.9, 7.4 | 8,990, then 8,330 | 320 | 2, 1, 1, 1, 1 |
| 7741e765 | the same 50, afterwards | **50.6**, 43.6, 39.6 | 11.5, 9.5, 9.1 | 8,660, 7,810, 7,650 | 375 | 5, 4, 2 |

## The first day: the disks decided

Its first cycle was the best that we had seen on Zen 4, with steps of 97 s a node against 113. The later ones were worse than in [8000](8000-where-a-full-cycles-time-goes.md), for three reasons.

| cause | what it did | change |
|---|---|---|
| Records of three states are 30% larger | The leader shortened the chains, which flushed still more. Disks stalled for 3 to 6 s, and three filled | such disks keep five states ([9100](9100-a-sieve-for-narrow-residuals.md)) |
| The benchmark's own check kept a lease | 4 GB more on each disk in two cycles | it reads its windows at once ([9301](9301-the-two-bursts-of-writes.md)) |
| Each verdict during ingest made a whole new plan | Five plans in one ingest threw the fetched rows away, and its first iteration took 9.9 s | the plan is kept ([9200](9200-relief-within-the-open-iterations.md)) |

The three changes were made together, and the next day had other machines, so none has a measured gain of its own.

## The second day: the processors decide

The slowest cycle was 0.63 of 7741e765's, and 1.09 times the fastest. No healthy node was declared late. A window through the whole first cycle was right too. This is its second cycle:

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 3.1 | 3.2 | 4.4 | 40% | 20% | 194 | 217 |  |  |  |  |  |
| iteration 1 | 5.5 | 6.7 | 7.3 | 88% | 9% | 48 | 549 | 86% | 1% | 0% | 0% | 0% |
| 2 to 25 | 17.1 | 17.2 | 17.3 | 89% | 6% | 21 | 202 | 90% | 1% | 0% | 0% | 0% |
| 26 to 50 | 28.9 | 29.1 | 29.3 | 84% | 6% | 30 | 185 | 86% | 1% | 1% | 0% | 2% |

Only one run of each build was made, and hosts differ by the minute. But the time that a node waited for halos or commits fell from 6 to 10 s to under 1 s, and its memory from 360 bytes a cell to 250 to 290.

**Steps became dearer: 143 s a node against 130.** The checksums of [9600](9600-checksums-that-follow-a-step.md) are the likely cause, and 2% more cells had twins. So on Zen 3 the checks probably cost 8% of the processor time, where 5% was allowed.

**What stands in the way.** With every core busy, these steps alone take 18.6 s, and ingest 4 more. So 20 s needs steps that are a third cheaper. Three states gave a fifth of a calm cell,
and the disks now have 55 GB a cycle more slack than when that failed. Try that first, and then five states with the sieve.

## Two hundred machines

**The question, which only that many can answer.** Twelve machines with two shares each took under 8 s ([9403](9403-two-and-sixteen-shares.md)). Do one leader and the tail of 200 keep a full cycle within 10 s?

**They do not.** One day of bb832eb9 on 200 machines of Zen 4 took **25.4**, 16.5, 22.0, 21.9 and 18.3 s. Its sampled iterations and its window through the first cycle were right. The twelve had been Zen 5, and quiet. This is the fourth cycle:

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 1.7 | 4.2 | 4.6 | 14% | 8% | 51 | 42 |  |  |  |  |  |
| iteration 1 | 5.3 | 5.5 | 6.8 | 48% | 11% | 53 | 346 | 60% | 16% | 0% | 0% | 0% |
| 2 to 25 | 13.8 | 14.0 | 14.4 | 37% | 10% | 18 | 96 | 70% | 26% | 1% | 0% | 1% |
| 26 to 50 | 21.7 | 21.7 | 21.8 | 35% | 10% | 23 | 83 | 65% | 29% | 0% | 0% | 0% |

| last node | tail, s | iterations | it was mostly | work | speed | link |
| --- | --- | --- | --- | --- | --- | --- |
| all | 15.1 | 49 |  |  |  |  |
| 112 | 4.1 | 11 | computing, 89% | 0.23 | 0.36 | 0.65 |
| 105 | 2.8 | 6 | computing, 88% | 0.99 | 0.77 | 0.97 |
| 32 | 1.3 | 4 | computing, 98% | 0.99 | 1.03 | 1.17 |
| 197 | 1.0 | 6 | computing, 101% | 0.80 | 0.87 | 0.62 |

**We had expected the leader to decide, and it did not.** Its process took 0.65 to 0.8 of a core, no node's busiest thread had over half of one, and nodes seldom waited for a commit.

- **A few starved machines set the pace.** Cores were 33 to 47% busy, and nodes waited 3 to 5 s for halos. The last node often had a quarter to a half of the usual work, and was still last. Between 3 and 9 healthy nodes a cycle were declared late.
- **The slowest client** took 3.4 to 7.7 s, where the median took 1.5 to 3.2.
- **Small blocks cost more.** Halos were 43 GB against 15 on 50 machines, and 58% of the triggers were repeats against 40%.

With so many idle cores, the next thing to try is to give a starved machine no blocks at all, or to let a block's halo come from whichever holder has it first.

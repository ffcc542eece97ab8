# 12402. The forecast day against 0.3.0

Status: measured. It follows [12400](12400-where-0-3-0s-forecast-day-goes.md).

**The aims were missed.** A forecast day's slowest cycle on 50 machines of Zen 4 takes 37 s, which is 3.1 times the limit of 12 s. The mean cycle is 0.84 of 0.3.0's.

## Fifty machines of Zen 4

These ran on the same machines, in this order. The hosts took 5 to 12% of the mean machine, and up to 57% of the worst. 3b4cef37 is b79fc32a without the window of [12200](12200-a-wider-window-behind-input.md).

| build | seed | a forecast day's cycles, s | the slowest 1% of reads, s |
|---|---|---|---|
| b79fc32a | 6001 | 26.3, 24.1, 28.8, 27.8, **39.7** | 0.59 |
| 7eddf217 | 6001 | 33.7, 34.9, 39.3, 31.6, **58.0** | 0.74 |
| b79fc32a | 6002 | 34.7, 31.9, **42.9**, 33.4, 38.5 | 0.74 |
| 7eddf217 | 6002 | 38.6, 34.3, 39.7, 40.7, **41.2** | 0.71 |
| 3b4cef37, after the racks below | 6001 | 28.2, 32.8, 33.8, **36.8**, 36.1 | 0.67 |
| 3b4cef37 | 6002 | 30.5, 29.5, **37.0**, 29.1, 37.0 | 0.68 |

| build | a calm cycle, s | a lost rack of ten | another |
|---|---|---|---|
| b79fc32a | 26.6 | 61.4 | 66.7 |
| 7eddf217 | 43.5 | 52.4 | 51.7 |
| 3b4cef37 | 27.5 | 36.1 | 40.1 |

So the slowest cycle is 0.63 and 0.90 of 0.3.0's, where 0.8 was wanted in both days. It is 1.34 calm cycles, and not 1.15. A second lost rack costs 1.46, and not 1.4.

**The wide window ruined the lost racks.** Nine iterations were open at each loss. In the second they no longer fitted the survivors' memory, so the run was divided anew, and then computed its open iterations once more. In the first, the leader was lost too, and the same happened.

Single iterations were checked in five windows of every cycle, and were right. The window through the whole first cycle was right in the first four days. The logs of the last four runs were lost, so it was not checked for 3b4cef37, and the table below is of b79fc32a.
This is its slowest cycle, of 42.9 s. A typical batch took 0.52 s, and the slowest 1% 2.70 s.

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 3.5 | 6.0 | 8.2 | 22% | 12% | 112 | 120 |  |  |  |  |  |
| iteration 1 | 14.2 | 15.3 | 16.0 | 49% | 10% | 49 | 298 | 65% | 24% | 0% | 0% | 0% |
| 2 to 25 | 27.7 | 28.1 | 29.3 | 53% | 8% | 46 | 204 | 74% | 15% | 0% | 0% | 0% |
| 26 to 50 | 42.8 | 42.8 | 42.9 | 53% | 8% | 51 | 187 | 71% | 10% | 1% | 0% | 4% |

For 17.9 s the next commit lacked only the last tenth of the nodes. Three nodes with speeds of 0.6 to 0.7 were last for 10.9 s of that. They were computing, with half to three quarters of the usual work.

## Four hundred machines of one core

289 were Zen 3 and 111 Zen 4. The build lacked the fix of [bug 12406](bugs/12406-sound-links-were-found-slow-while-nodes-prefetched.md), which this run showed, and had the wide window. Every check passed.

| cycle, s | ingest | the first iteration | on the wire, GB | cells with twins |
|---|---|---|---|---|
| **52.1** | 13.7 | 5.9 | 97 | 98% |
| 49.4 | 11.8 | 7.5 | 99 | 97% |
| 48.2 | 11.2 | 5.4 | 98 | 97% |

The churn has ended, and 50 s was missed by 2.1. That bug cost the first cycle about 2.4 s, but the run was not repeated.

| phase of the first cycle | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 11.5 | 12.5 | 13.6 | 33% | 18% | 9 | 7 |  |  |  |  |  |
| iteration 1 | 17.9 | 18.2 | 18.9 | 36% | 13% | 6 | 31 | 32% | 5% | 0% | 0% | 0% |
| 2 to 25 | 34.8 | 35.1 | 36.0 | 74% | 17% | 4 | 22 | 75% | 21% | 0% | 0% | 3% |
| 26 to 50 | 50.9 | 51.1 | 51.5 | 72% | 15% | 4 | 20 | 74% | 20% | 0% | 0% | 5% |

## One machine

The stand-in, calm, on 32 quiet cores without AVX-512, three times in turn. Windows were checked, and were right.

| nodes | cycles | 7eddf217: median and range, s | b79fc32a |
|---|---|---|---|
| 8, on 8 cores | 9 | 6.05 (5.54 to 6.63) | 5.75 (5.63 to 6.14) |
| 16 | 9 | 3.28 (3.15 to 3.62) | 3.36 (3.19 to 3.56) |
| 1,000 | 3 | 18.5 (17.5 to 20.2) | 17.6 (17.6 to 19.0) |

The median on 16 nodes is 2.5% longer, which is within either range.

## Each change alone

| change | what was measured | journal |
|---|---|---|
| the planner and relief | on the same 400 machines, 70 and 89 s became 49 and 56. Each rule alone only in models | [12401](12401-the-planner-fed-on-its-own-mistakes.md) |
| three states | on the same 50 of Zen 3, steps take 12% less, and the mean of three cycles 1.1 s less. The slowest was 0.5 s longer | [12300](12300-a-chain-keeps-its-space.md) |
| a chain keeps its space | a lost rack adds 30 to 40 GB of flushes, and not 130 to 150 | [12300](12300-a-chain-keeps-its-space.md) |
| substitutes | a stall of 5 s adds 0.1 s and not 2 to 4, in the simulator. Not timed alone on many machines | [12201](12201-substitutes-for-a-stalled-disk.md) |
| more touched memory | not timed alone | [12301](12301-what-busy-machines-still-do.md) |
| a wider window | lost, and was reverted | [12200](12200-a-wider-window-behind-input.md) |

## What stands in the way

- **The slowest client.** The median client is done after 3 to 4 s, and the last after up to 10. In the days of 3b4cef37, ingest took 4.0 to 8.4 s. On quiet machines of Zen 3 it took 3.7 s, and a whole day 24.3 to 27.4 s a cycle.
- **Machines that their hosts starve,** as the table above shows. Relief follows them within a second or two, but their neighbours wait for halos meanwhile.
- **Disks that stall together.** Three states flush 390 GB a cycle where five flushed 330. One cycle of 3b4cef37 still waited 6.3 s for commits, declared eight nodes late, and copied 97 GB. A calm one copies 51.
- **The steps.** They keep a node busy for 19 s of a calm cycle, and seven tenths of that is arithmetic ([12301](12301-what-busy-machines-still-do.md)).

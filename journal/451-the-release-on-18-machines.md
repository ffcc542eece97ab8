# 451. The release on 18 machines: a calm cycle is no slower, and three faults miss their target

Status: current

**Problem.** Vector fields, probes, assignments and the archive were added after [342](342-a-cycle-after-slack.md) and
[353](353-the-cost-of-each-fault.md), on the condition that the main job is no slower.

18 one-core AMD EPYC VMs with AVX-512, `python -m bench --hosts ... --size real-load --limit skip`, with seeds 4501 to 4503. These machines were
a fifth faster than those of 342, so compare only ratios. Every run passed the checks of single iterations and of a window through
the whole first cycle. The lines that the plots use are in `bench/results` of 1fa55793.

| calm, in turn | 0f04562 | b4b03d70 |
|---|---|---|
| a cycle, s | 30.6, 29.1, 30.0 | 19.7, 19.0, 20.1 |
| over that of 0f04562 | | 0.64, 0.65, 0.67 |
| a node's processor time, s | 17.4, 16.0, 16.6 | 10.7, 10.5, 10.6 |
| received by a node, MB | 634, 658, 645 | 567, 554, 569 |
| the largest node's peak memory, MiB | 870, 932, 886 | 1,127, 1,008, 1,149 |

**The calm cycle is no slower.** At c9766c6 the ratios were 0.66, 0.66 and 0.64. The target of 0.5 is still missed, for the reason in 342.

A forecast day took 31.7, 26.3, 26.7, 26.1 and 29.5 s. None of 5,615 reads failed, the slowest 1% took 0.60 s, and a node peaked at 1.33 GiB.

**The final engine**, c6006ea7, ran last, with seed 4510. A calm cycle took 19.0 s against 28.3 s for 0f04562, which is 0.67, and peaked at 1,059 MiB.
A forecast day took 27.5, 28.1, 25.5, 28.6 and 29.1 s. None of 5,556 reads failed, the slowest 1% took 0.56 s, and a node peaked at 1.28 GiB.

## The faults

The method is that of 353. The median of 14 calm cycles was 20.0 s, and they ranged from 19.0 to 22.2 s.

| fault | target | 353, on 16 other machines | b4b03d70 | |
|---|---|---|---|---|
| `slow-node` | 15% | 9, 8, 9% | 18, 13, 12% | **missed** |
| one disk at 5 MiB/s | 15% | 13, 10, 5, 3% | 7, 13, 23% | **missed** |
| one link at 60 Mbit/s | 15% | 7, 2, 6% | 8, 12, 19% | **missed** |
| `rotating-pause` | 50% | 49.8, 47, 39% | 40, 38, 45% | met |
| `lost-block` | 12 iterations | 5.5, 13.8, 15.0 | -1.6, 5.2, 0.7 | met |
| `shared`, on 12 nodes | 15% | 30, 20, 32% ([371](371-what-forty-users-take-from-the-forecast.md)) | 34, 30, 28% | **missed** ([452](452-a-smaller-share-for-a-busy-leader.md)) |

- **Each of the first three takes one node of 18 out of the plan**, which alone costs 6%. The slow node was found about 2 s into ingest, and the plan
  was made again at once. The median iteration then took 14 to 23% longer than in the calm cycle.
- **The slow disk** was found within a second of the cycle's start in two runs. In the worst run it was found only after 3 to 4 s, and two more plans followed.
- **The slow link** was always found during loading. We do not know why its third run was so slow.
- **The lost block's cost is too low**, because a run's second cycle takes in its batches 0.7 to 1.3 s sooner than its first. Commits stopped for 2.3, 3.6 and
  2.6 s, which is 6 to 11 iterations more than a usual gap. That also meets the target, but no change aimed at it, and 353 missed it.

**Did the slow node become more costly?** An hour later we ran it again, in turn with c9766c6. That commit cost 4, 12 and 13%, and b4b03d70 cost
2, 6 and -3%. So we found no regression, and three runs on such machines cannot tell 8% from 15%. The target is still judged by the worst run.
The slow disk and the slow link were not compared in this way.

## On one machine

b4b03d70 on a 32-core EPYC VM with AVX-512 that ran nothing else. Its host was busy, and took 12% of the processor time. Every answer was right.

| `python -m bench --check windows` | three runs |
|---|---|
| 8 nodes on 8 cores, s | 10.2, 9.5, 9.8 |
| their processor time over the limit | 3.88, 2.84, 3.44 |
| the cycle over the rival | 1.32, 1.23, 1.10 |
| 16 nodes on 32 cores, s | 4.1, 4.1, 4.2 |
| the cycle over the rival | 0.96, 1.23, 1.20 |
| 1,000 nodes, s | 26.9, 24.2, 35.8 |
| 0f04562 with 1,000 nodes, in turn, s | 36.8, 40.7, 42.0 |

The rival was slower than in [361](361-one-box-what-did-not-pay.md), so the better ratios to it are not a gain of ours.

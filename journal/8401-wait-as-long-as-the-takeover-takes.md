# 8401. Wait for a stalled node as long as its takeover would take

Status: current. It extends [152](152-one-measure-of-slowness.md) and [350](350-trials-of-links-and-disks.md).

**Problem.** On a forecast day at full size, 2 to 5 nodes a cycle were declared late, though only two were faulty. These are the other verdicts of one day, on 50 AMD machines (Zen 4), from `python -m bench.timeline`.

| cycle | the node's disk or link | late for | the commits afterwards |
|---|---|---|---|
| 1 | stalled for about 10 s | 7.1 s | five took 0.9 to 3.7 s each, where 0.4 s is usual |
| 1 | stalled for about 3 s | 2.9 s | 2.0 and 0.8 s |
| between 2 and 3 | the first machine again | 20 s | it returned in the middle of a cycle |
| 4 | slow for under 2 s | 0.46 s | 2.1 and 1.7 s, beside another cause ([8402](8402-a-machine-that-is-slower-than-its-speed.md)) |
| 5 | the first machine again, for 4 s | until the end | the cycle's last two commits |

So the verdicts were true, and came too early. A takeover moves 140 to 235 blocks, which is about 2 GB over the links of twelve partners, at 150 MB/s or much less.
It also ends their twins for the rest of the cycle. The limits took no account of that: a straggler had 2 s, and three failed trials could follow each other within one second.

**The rule.** While iterations are open, both kinds of evidence must last longer by the time of the takeover. That is estimated from the state's size and the median link: 2.3 s at full size, and milliseconds for a small run.
As in renting or buying skis, a stall of unknown length then costs at most twice what the better choice would have cost.

| other option | why not |
|---|---|
| a longer limit for all | A small run's takeover is almost free |
| give the blocks back when the node recovers | That is a second takeover |
| the same patience for a silent node | It already gets three iterations, and it serves no halos or reads meanwhile |

**The gain is an estimate.** By that day's timeline, three verdicts would not have been made, and the one on the stall of 10 s would have come 2.3 s later.
On twelve machines (Zen 3) no disk stalled, and neither build declared a healthy node late. `costly_moves.rs` stages both lengths of stall.

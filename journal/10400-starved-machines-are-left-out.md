# 10400. Starved machines are left out of the next cycles

Status: current. It follows [9001](9001-fifty-machines-again.md), and extends [9200](9200-relief-within-the-open-iterations.md).

**Problem.** On 200 machines the iterations took 15 s, with a third of the cores busy. The last node often had a quarter of the usual work. Its host took its cores away for seconds at a time.
A straggler must be busy for three times as long as the typical node, which cannot happen once that node is busy for a third of the time. Its lag also shrinks between bursts. So such a machine was only given a smaller share, and was last again.

## The model

We widened the model of 9200 to 200 machines with two shares each, and twelve open iterations. One machine in twenty has bursts of 1 to 4 s, about 7 s apart, in which it gets 8 to 33% of its time.
It gets that either *evenly*, or between *stalls* of up to 0.9 s. With thirteen machines that stall, the model takes 14.7 s, and its last nodes look like the real ones. We chose the bursts for that likeness, since the real logs are gone.
All figures are modelled times without ingest, and means of four draws. The calm cycle takes 7.9 s.

| within one cycle | even bursts, 8 machines, s | stalls, 13 machines, s |
|---|---|---|
| the rules of 9200 | 10.4 | 14.7 |
| halos from whichever holder is first | 10.5 | |
| a relief four times a second | 10.5 | |
| a pace that has halved is believed at once, for twice the moves | 9.8 | 14.1 |
| relief takes all blocks from the node that was last | 9.6 | 13.1 |

**A wrong guess.** We expected a quicker reaction to end most of the waiting. But every move needs one more iteration of the starved node, and then the next machine stalls.
Halos from the first holder gain nothing, because the dense blocks have no twins and every node has some. **The gain is in remembering:** the same machines are starved in the next cycle.

## The rule

Each node has an account of lost time. It grows while the node has steps to take for twice as long as their processor time explains, and for twice as long as the typical node. So the others must be idle for half of the time.
It shrinks by the node's share of the time, which is what leaving the node out would cost. One stall counts for a limited amount, and is never enough.

Between two cycles, a node whose account exceeds half a takeover, or 0.3 s, is marked late for two minutes. It then has no blocks, copies or batches, and returns with the lowest speed, as a straggler does.
At most one node in sixteen is left out, including those that are late for other reasons. None is while memory or disks are short, or where blocks have no twins.

| three cycles in the model | before, s | with the rule, s |
|---|---|---|
| 200 machines, 10 stall | 12.7, 12.7, 12.3 | 13.1, 9.6, 8.7 |
| 200 machines, 10 have even bursts | 10.5, 12.0, 11.8 | 10.5, 10.8, 9.1 |
| 200 calm machines | 7.9, 7.9, 7.9 | the same, and none is left out |
| 50 machines with eight shares, 3 stall | 25.6, 27.3, 26.0 | 25.6, 24.3, 21.7 |
| those 50, with even bursts | 24.6, 24.8, 23.9 | 24.6, 24.6, 22.7 |
| 50 calm machines, all cores busy | 21.1, 20.9, 21.3 | the same, and none is left out |

In those runs a node was also taken over in mid-cycle, at four times the limit. That made the first cycle slower. At once the limit it gained 0.5 s, at twice the limit nothing, and the model's takeovers are cheaper than real ones.
So it now takes sixteen times the limit, which only a run that never pauses will reach. **The first cycle therefore gains nothing,** and a forecast day's slowest cycle may stay as slow.

The simulator ran the real protocol on 48 nodes, three of which had an eighth of their speed for 1 to 3 s, about 4 s apart. That was with the lower limit in mid-cycle too. A calm cycle took 11.3 s.

| the mean of four seeds, s | first cycle | second | third | fourth |
|---|---|---|---|---|
| before | 12.2 | 14.9 | 12.9 | 12.9 |
| with the rule | 12.2 | 13.6 | 12.5 | 11.2 |

No healthy node was left out.

## Real logs

We replayed the rule on the reports of a forecast day on 50 Zen 4 machines, at 0f69b86e. It would have left out no node, nor with a limit of 0.3 s, because the typical node had steps to take for 63 to 96% of the time.
Those logs support two of its premises. One machine was among the last in three cycles of five. And a starved machine's processor time for its work was mostly the usual one, while its steps took 1.6 to 2.3 times as long as on the median machine.
A guest whose processor time includes what its host takes would hide that, and the rule would find nothing.

**Tests.** `scenarios/starvation.rs`, and those in `health/starvation.rs`.

# 8402. A machine that is slower than its speed, and one that returns empty

Status: current. It extends [1761](1761-a-takeover-uses-every-link.md) and [1870](1870-relief-within-a-cycle.md).

**Problem.** On 50 AMD machines (Zen 4), a forecast day's cycles took 39.9, 31.4, 34.9, 40.3 and 36.2 s. We blamed the emptied node and the repair of its copies. That was mostly wrong.

## What each fault adds

| cause | bytes | time |
|---|---|---|
| the kill at iteration 25 | 2 to 3 GB for new chains, then 1.2 bytes a cell of two shares in each iteration, and those shares whole at the anchor | 0.5 to 1.3 s of idle cores. The window hides the rest. 2% of the cores are gone |
| the anchor's third copy, and the lost node's copies | 0.75 to 0.87 GB into each node, mostly in the 13 s between cycles | none that we could see. It explains the later cycles' bytes on the wire |
| the emptied node's return | 0.53 GB through its link | its cells came up to 2 s after the last batch, in one cycle of four |
| the node at a tenth of its speed | a new plan, once | found 0.4 s into the first ingest. 2% of the cores are gone |
| **one machine that its host starved** | | **it was last in 15 to 29 iterations of each later cycle, and held one for 8 s** |
| disks that stalled | [8401](8401-wait-as-long-as-the-takeover-takes.md) | 2 to 7 s each |

That machine's pace, in work for each second with steps to take, was 0.24 to 0.31 of the median's in cycles 2 to 5. The ledger gave it a speed of 0.43 to 0.79.
A likely cause is that a period with a late report gives no sample, so a starved machine is measured at its best.
Relief took its dense blocks within seconds. But relief changes only iterations that are yet to open, and the six open ones took it 1.6 s each.

## The rules

1. The paces that relief measures are kept from cycle to cycle. A node whose pace is under 0.75 of its speed is planned for by its pace.
2. A node is taken over if its open iterations would outlast the window by 1.5 times the takeover, and by 3 s at least.
3. Relief predicts by the geometric mean of a node's recent pace and its pace over about 8 s.
4. A node that holds under 0.75 of its share gets what it holds, and what its link fetches in 2 s. It used to get at least 0.6 of a share, and all the rest one cycle later.
   It gets more if over 6% of the cluster would stay unused. At full size the limit is about a quarter of a share a cycle.

For the third rule, we predicted each node's pace over the rest of a cycle from that day's logs. These are standard deviations of the error's logarithm.

| seconds into the iterations | no prediction | the last 1.5 s | the cycle so far | the cycle before | the best mix |
|---|---|---|---|---|---|
| 0 to 1.5 | 0.27 | 0.20 | 0.19 | 0.21 | 0.15 |
| 1.5 to 5 | 0.27 | 0.15 | 0.14 | 0.21 | 0.12 |
| later | 0.29 | 0.13 | 0.12 | 0.22 | 0.11 |

So the differences that relief chases are real, and most cannot be known a cycle ahead. We had taken them for noise.

## Twelve machines

The question: do these rules cost anything where no machine is starved, and is any healthy node declared late? One box has no machines of different speeds.
`--shares 96 --scenario forecast-day --cycles 3 --seed 11`, once each, on the same AMD machines (Zen 3). The sampled iterations were right.

| | before | with these rules and 8401's |
|---|---|---|
| cycles, s | 26.0, 26.7, 26.3 | 25.0, 27.1, 26.0 |
| the first iteration, s | 1.0, 1.4, 1.6 | 1.0, 1.2, 1.4 |
| the longest gap, s | 1.8, 2.0, 1.4 | 1.4, 1.3, 1.5 |
| on the wire, GB | 20, 25, 29 | 19, 23, 23 |
| healthy nodes declared late | 0 | 0 |
| the slowest 1% of reads, s | 0.37 | 0.40 |

**No cycle is shorter here.** None of these machines was starved, so the first two rules had no case, and their gain is not measured. The rules were not timed apart.

## Not built

- **A stand-in holder that becomes a twin at once.** It would fetch 16 bytes a cell once, where it now receives about 60 until the cycle ends. It needs rows from every node, and memory that admission has not counted.
  The second half of a cycle took 0.5 to 2.5 s longer than the first on twelve machines, of which the lost cores explain 1 s. This is the next step.
- **A late runner and its twin exchange ranks.** That costs no bytes, and halos would come from the faster. But the commit still needs both, and the next plan would move cells to undo it.
- **Planning by a node's lowest pace.** It predicted the next cycle little better than the mean did.

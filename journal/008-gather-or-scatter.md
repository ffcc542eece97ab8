# 8. Copy the observations at a border, or send totals across it?

Status: current, and extended by 11

**Problem.** An observation near a border emits to cells on both sides.

- *Gather*: both blocks get the observation, once a cycle, and each triggers it. Only state crosses
  the border, in a halo as deep as the emit and read reaches together: 3 cells for the storm. The
  price is repeated work ([11](011-the-cost-of-gathering.md)).
- *Scatter*: only the block of the nearest cell triggers it, with a halo of 1. The totals for the
  2 cells beyond the border then go to their owners, in one question to each neighbouring node.
  A *dense* cell of totals is 40 bytes. A *packed* one is a byte for its width, then five integers
  of that width, so one that received nothing is a single byte.

Scatter was the first design on paper. Commit 74ba733 has it (`worker/scatter.rs`), and the next
commit removes it. [Entry 6](006-send-or-recompute.md) has the machines and the command.

**Making it a fair opponent.** Holding a whole block's totals until the neighbours' arrive would
lose the sweep's use of the cache. So a block triggers its outer observations first and offers their
totals, then triggers the rest and aggregates once its neighbours' are in. It gives the same bits on
the storm. It handles only sums that do not overflow: no ordered folds, minima or maxima, periodic
axes or shards. It ran under the planner's costs for gathering, corrected by measurement, and no
node was killed under it.

## Figures

| cycle, s | gather | scatter, packed | scatter, dense |
|---|---|---|---|
| one box, 16 nodes | 8.8, 8.0 | 7.7, 8.8 | 8.1, 8.3 |
| one box, 200 nodes | **18.9, 20.7** | 23.2, 23.0 | 22.4 |
| seven machines | 59.1 | 57.0 | 61.3 |
| slow link, 15 iterations | 226 | **137** | not run |

| | gather | packed | dense |
|---|---|---|---|
| state and totals between nodes, GB: 16 nodes | 2.01 | 1.51 | 4.20 |
| 200 nodes | 8.46 | 5.89 | 17.10 |
| seven machines | 2.31 | 1.68 | 4.41 |
| observations triggered again: 16; 200; seven | 58%; 190%; 34% | 0 | 0 |
| mean node's steps, s: 16 nodes | 10.2 | 9.8 | 9.5 |
| 200 nodes | 0.98 | 0.98 | 0.89 |
| seven machines | 15.7 | 18.4 | 17.6 |
| median iteration, s: 200 nodes | 0.31, 0.37 | 0.43, 0.42 | 0.41 |
| seven machines | 0.98 | 0.92 | 1.01 |
| mean node's waiting, s: 200 nodes | 9.4, 9.3 | 12.9, 12.6 | 12.7 |
| observations fetched, GB: seven machines | 0.70 | 0.40 | 0.37 |

| slow link, 15 iterations | gather | packed |
|---|---|---|
| ingest; first iteration; median iteration, s | 26; 62; 7.8 | 31; 28; 5.1 |
| copies; halos; migrated; observations, GB | 5.33; 1.10; 1.02; 1.03 | 3.42; 0.61; 0.47; 0.36 |
| nodes declared late | 13 | 5 |

## What they say

- **Repeated observations cost less than their count suggests.** On 200 nodes gathering triggers
  nearly three times as many, for about the same processor time. A spread is clipped to the block,
  so no transition is folded twice, while scattering pays for a second sweep and for moving totals.
- **Scatter waits twice an iteration**, for state and then for totals. With small blocks that is
  what counts: on 200 nodes dense was no slower than packed with three times the bytes, and both
  were 11 to 23% slower than gathering.
- **Packed totals are the fewest bytes**, 25 to 30% below gathering's halo. We had expected totals to
  lose on bytes, and dense ones do. But the halo is only a fifth of the traffic at real load.
- **Scatter won the one run on a slow link**, by far more than its halo explains. The two send the
  same copies by design, yet gathering's run sent 1.9 GB more of them, after 13 false verdicts
  against 5. Gathering may provoke those, since it fetches more observations at the start and at
  each takeover; or it was chance. One run each cannot tell.

## Decision

Gather. At real load on an ordinary link it is a tie, and with many nodes gathering is faster. The
tie goes to the simpler one: a step stays one pure function of named values, which any node can
take alone. Under scatter a node that takes over a block must also make its totals again for the
neighbours, even if it has the block. And an ordered fold has no totals to send, so it would need
gathering as well.

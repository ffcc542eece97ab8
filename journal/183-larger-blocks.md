# 183. Larger blocks would save under 1%, so the sizes stay

Status: not built

**Problem.** On 8 nodes, about 40% of the observations are triggered a second time at a block's border. Would
fewer and larger blocks remove that? Two limits set the size: 0.28 of a node's work, and 4 MiB.

**Modelled**, with the figures of `cargo run --release -p stratus-planner --example compare`
([30](030-two-layers.md)) and those constants changed. Each is the mean of two cycles, over five seeds of the
stand-in or two of real load. *Takeover* is the largest part of a node's work that one partner inherits.

| | stand-in on 8: core-s an iteration | busiest node | takeover | real load on 64: core-s | busiest node | takeover |
|---|---|---|---|---|---|---|
| **as now** | 1.612 | 1.024 | 0.31 | 25.29 | 1.035 | 0.32 |
| 0.56 of a node's work | 1.609 | 1.028 | 0.36 | 25.16 | 1.034 | 0.37 |
| 8 MiB | 1.604 | 1.024 | 0.31 | 25.08 | 1.036 | 0.31 |
| 0.56 and 16 MiB | 1.586 | 1.027 | 0.33 | 24.83 | 1.033 | 0.36 |
| a tolerance of 5%, not 2.5% | 1.598 | 1.049 | 0.32 | 25.18 | 1.068 | 0.32 |

Doubling the limit on work hardly changes the number of blocks (20.7 a node, then 21.0). So it is the cuts
for balance that make the storm's blocks small, and looser cuts lose more in balance than they save.

**Measured.** The model does not know that a sweep's planes must fit in the second-level cache. In the
benchmark of [181](181-the-profile-after-the-fold.md):

| calm block, MB | 1.3 | **2.5, as now** | 5 | 10 |
|---|---|---|---|---|
| ns a cell, to step, digest and code | 30.5 | **28.6** | 29.8 | 39.0 |

That cancels the modelled gain of the larger limits on bytes.

**Choice.** No change. The wrong guess was that the limits caused the borders. What remains is one step for
neighbouring blocks that share a node, which was not tried.

The Cargo example that gave these figures has since been deleted. Commit 0f04562 has it.

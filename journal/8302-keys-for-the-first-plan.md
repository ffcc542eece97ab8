# 8302. More keys for a cycle's first plan

Status: current

**Problem.** A cycle is planned from an eighth of its parcels, which gave 300 keys for each node. The planner looks again as more arrive, and we assumed that this removed the sampling error.

The planner's tests can judge a plan by the observations themselves. These are full-size storms with twins, planned from 150 parcels, for three seeds.

| keys for each node | the busiest of 50 nodes over the mean | of 200 |
|---|---|---|
| 75 | 1.082, 1.088, 1.082 | 1.084, 1.104, 1.092 |
| 300 | 1.040, 1.041, 1.057 | 1.061, 1.064, 1.070 |
| **1,200** | 1.025, 1.022, 1.026 | 1.044, 1.060, 1.060 |
| 4,800 | 1.052, 1.020, 1.023 | 1.050, 1.066, 1.055 |

**A second plan, from 375,000 other keys, moved no block in any of these 24 cases.** The gain is less than a plan must bring, so the first plan's error stays for the whole cycle.
The time for a plan did not depend on the number of keys.

**Decision.** While a run is idle, a cohort's parcels are sampled four times as densely until there are 1,200 keys for each node. The rest are sampled as before, so the leader holds less than half as many keys again.
That takes 2% from the busiest of 50 nodes, and 1% on 200. These are modelled costs, and machines differ by far more.

# 1020. The ageing run timed the verification of the tables

Status: current

Area: leaders and links

**How it showed.** The full ageing run failed on the time of a restart, and on nothing else: 1.83 s when young, and 2.28 s when old. [917](917-a-second-reading-of-910-to-914.md) had blamed the load.

**Cause.** The run times a restart "until every node has joined, and an iteration is committed", and took a 200 from `/v1/health` for the join. Since [669](669-health-waits-for-the-tables.md)
that 200 also waits until the node has verified its batch tables, so that a rolling restart is safe. Those tables grow with every batch. The run was timing something that it had never timed, and that cannot be constant.

**Fix.** The run times a restart until each node answers 200 or says that it is verifying. A node now says that only when it has joined and its vote counts, which is when 0.2.0 answered 200.
The limit, the workload and the number of tries are the same. The run also waits for the verification before it restarts the other cluster, where the old cluster's scan used to slow the young one's restart.
Someone who did not write this compared it with the run of 0.2.0, and found it as strict.

**Result.** One run at full scale then passed, on three cores of a busy machine. Its last restart had 11 nodes. That of 1,000 nodes had passed in the run that failed.

| | 200,000 batches | 2,000,000 batches |
|---|---|---|
| median node's memory, MB | 18.0 | 20.5 |
| largest node's memory, MB | 24.0 | 26.0 |
| an iteration, ms | 3.7 | 3.8 |
| a join with an empty disk, ms | 52 | 59 |
| bytes read before joining, MB | 4.0 | 4.0 |
| a restart and one iteration, s | 0.94 | 0.91 |
| until every node is healthy, s (no limit) | 1.9 | 2.6 |

**Cost.** None to a node. The time until a node is healthy does grow with its tables, which is the cost of 669.

# 341. Backup steps are deleted

Status: current. They stayed until [1760](1760-where-a-forecast-day-waits.md) had measured them on machines of eight cores

All runs: 18 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load`, single iterations checked.

**Problem.** Backup steps ([165](165-backup-steps.md), [271](271-who-takes-a-backup-step.md)) let a block's second holder compute a
dense block for a runner that is behind. A timeline of every step showed that they seldom reached the node that the others waited for.
A holder asked once, often before the step was queued, and gave up. It also helped nodes that were only briefly behind. The first
step of each block needs about 10 MB of rows, which stopped both nodes for up to 0.4 s.

**A second design** (46efa43) let the runner decide. A node that had steps queued for over 92% of the last two iterations sent each dense
step to its second holder. The holder declined unless it was 10 points less busy. This worked as intended: about 430 steps a cycle moved,
most from the five busiest nodes. A stricter setting used 95% and 20 points.

Both were timed with [the new slack](340-slack.md), on and off in alternate cycles of one run. To imitate the slowest of many
machines, a real-time process took a third of the core of some machines in turn.

| a cycle, s | with backup steps | without |
|---|---|---|
| calm | 25.8, 24.4, 22.5, 24.1 | 22.3, 25.3, 22.0, 24.0 |
| calm, stricter | 26.3, 26.2 | 24.7, 24.0 |
| two machines slowed for 8 s at a time, stricter | 28.3, 28.3, 27.0 | 26.5, 30.4, 27.0 |
| one machine slowed for 30 s at a time, stricter | 31.9, 29.3, 29.4, 27.8 | 28.5, 30.6, 28.3, 28.9 |
| **the mean of all 13** | **27.0** | **26.3** |

**Decision.** Delete them. Dense steps are only a sixth of a node's busy time, now that the kernel is faster. On a slow machine traffic
slows more than arithmetic does, and help costs that machine traffic: the rows once, and a raw halo for each step. Backup steps added
20 to 50 MB to each node's cycle.

**What argues against it.** Without slack the old backup steps did gain: 23.7 and 22.6 s against 25.6 and 25.2. They were not compared
on hundreds of machines, where helpers have more idle time. They could pay again for a model whose observations cost much more than
the storm's, or where bytes are cheap.

**A wrong guess:** that help failed because it went to the wrong nodes. It gained no more when it went to the right ones.

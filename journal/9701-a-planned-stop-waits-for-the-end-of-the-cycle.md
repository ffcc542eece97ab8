# 9701. A planned stop waits for the end of the cycle

Status: current

**Problem.** SIGINT ended a node as a kill does. With eight nodes restarted in turn beside cycles that never pause, the slowest cycle took 1.65 calm ones. The target is 1.25.

**The limit.** While one node of eight is away, the rest need 8/7 = 1.14 times as long. A node is back in under a second, so all eight restarts fell in one cycle. Each cost a takeover, a plan without the node, and a plan with it.

| option | outcome |
|---|---|
| the node takes no new iterations, and ends the open ones | this saves the takeover, but not the two plans in mid-cycle |
| keep its place in the plan while it is away | its blocks still move twice. Not built |
| **as the first, after waiting until a forecast has opened its last iteration** | chosen. The next cycle has a new plan anyway, and where cycles leave idle time the node is back before it |

**What it costs.** Beside cycles that never pause, a rolling restart takes one cycle for each node: 29 s and not 6. The wait is at most 30 s, and ends as soon as the run's pace shows that the cycle will last longer.

**Stopping the whole cluster** sends the same signal, and must stay prompt. So a node first announces its stop in the log, and ends at once if it sees another's. Another signal for a prompt stop
would have changed every launcher, and would make a node of an earlier release dump core.

## Measured

`python -m bench.disturbances restarts`: eight nodes of one thread on a quiet AMD EPYC of 32 cores, two shares. Each figure is one run's slowest cycle over its median calm one.

| | |
|---|---|
| a kill (`--kill`) | 1.65 |
| the wait and the hand-over | 1.27, 1.29 |

The slowest cycles were those in which the leader stopped, with a gap in commits of 0.7 s against 0.4 after a kill. It transferred leadership first, as a leader that takes no work does, and
a transfer takes longer than the election after a closed connection. So a stopping leader now just ends.

**Tests.** `scenarios/planned_stops.rs`, and the fault `PlannedStop` of the random seeds.

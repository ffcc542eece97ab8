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
| the hand-over alone (`--priority 0`) | 1.51 |
| the wait and the hand-over | 1.27, and 1.29 beside ten reads a second |
| the same, and a stopping leader transfers nothing | 1.23, and 1.34 beside the reads |

The second and the last row are from a later build, on a machine whose host was busier. So the last two rows differ by less than their noise, and **the target is not shown.**

At first the longest gap in commits was 0.7 s, against 0.4 after a kill. A stopping leader transferred leadership, as any leader does that takes no work, and
a transfer takes longer than the election after a closed connection. It now just ends, and the longest gap is 0.22 s in both runs.

**What is left.** Every cycle of the restart takes 1.0 to 1.35 calm ones, so no single stall explains it. The node is away when the cycle's plan is made and back half a second later, so
blocks probably move twice. That was not measured. The next thing to try is to keep its place in the plan for a second.

**Tests.** `scenarios/planned_stops.rs`, and the fault `PlannedStop` of the random seeds.

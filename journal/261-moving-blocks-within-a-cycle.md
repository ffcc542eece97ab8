# 261. Move blocks within a cycle only if that repays the moves

Status: current

All runs: 18 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load`, single iterations checked.

**Problem.** A calm cycle had three corrections of its plan, and each was followed by iterations of twice the usual time.
The planner's score is the busiest node's work times the most flushed bytes. Both scale with a speed, so its bar of 1.1 was
passed by a change of 5% in one node's speed, which is less than these machines' noise.

| calm, in turn | corrections | none within the cycle |
|---|---|---|
| a cycle, one client, s | 27.2, 27.6, 25.3 | 24.1, 24.9 |
| a cycle, four clients, s | 25.1 | 23.9 |
| received by a node, MB | 632 to 660 | 602 to 620 |

The runs of the first row also differ in other switches, so they show the direction and not the size. Speeds are
[guessed from loading](263-where-a-cycle-goes.md) and [backup steps](165-backup-steps.md) absorb drift, so little is left for a
correction to gain. It cannot simply go: a node can halve its speed, and a model can cost what the planner did not expect.

**Decision.** A correction costs 10 iterations: about three for the moves, tripled because most of a predicted gain is noise.
The factor is a judgment from the runs above, and no other value was timed. With `n` iterations left before the observations
change, a new plan must be faster by `n / (n - 10)`. That is 1.36 at iteration 12 of a cycle, and 1.04 for a run whose
observations stay. It replaces the rule that made no corrections in a cycle's last 15 iterations.

**A plan for a lost node reuses the speeds of the plan in force.** Otherwise it would make all the corrections that had been
refused. Of about 575 blocks, such a plan changed 227 and 234 with the newest speeds, and 140 to 165 with the old ones. The
difference in a cycle's time was within the noise.

## Eight partners

After a kill, the lost node's four partners each decoded a quarter of its chains, for up to 1.5 s while the other nodes were
idle. They then carried 1.3 shares until the open iterations had ended.

| forecast day, two cycles, one run each | 4 partners | 8 partners |
|---|---|---|
| the gap in commits at the kill, s | 3.0, 1.9 | 1.4, 1.7 |
| the ten iterations from the kill on, s | 10.0, 8.2 | 5.7, 7.7 |
| the cycle, s | 36.3, 34.5 | 31.3, 35.8 |
| a calm cycle, s | 22.3 | 22.3 |

Large shares now have eight partners. Small shares keep four, since messages are their main cost. Two lost disks are twice
as likely to share some block, and then share half as many. In one run of `lost-block` that cost 12 iterations.
The busiest partner inherits 0.26 of a share at 400 nodes and 0.23 at 40, where it was 0.32; one storm block is often that much.

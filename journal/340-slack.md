# 340. Let nodes work ahead of one that is briefly slow

Status: current

All runs: 18 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load`, single iterations checked. The hosts were
shared with other work, and a node's processor time in steps varied from 7.2 to 8.7 s between cycles of one build. So variants
took turns cycle by cycle within one run where possible. Differences under about 1 s are within the noise.

**Problem.** The mean node waited for a third of the iterations' time here, and for half on 270 machines
([193](193-270-machines-again.md)), mostly for halos. We logged every step, halo and copy on every node, and drew the timeline.

## What the timeline showed

1. **Waiting came in bursts.** Some node lost 0.4 to 0.8 s in about every third iteration, and all 17 others stopped within
   one iteration. A node has 10 to 17 neighbours, and a halo response waited for all its blocks. So a node with one block
   beside the slow node held up all its own neighbours, although most of their blocks did not depend on the slow one.
2. **The last node was slowed by those that had finished.** Their copies arrived during its steps, and traffic comes before
   steps on a one-core machine. That is a fifth of its time in an iteration, spent while everybody waits for its halos.
3. **Some bursts were our own:** a backup step's first fetch of rows ([341](341-deleting-backup-steps.md)), and a correction.
4. **One correction caused the next.** A slow node sends the rows and cells of the blocks that it gives away, and was measured
   while it did. One speed went from 100 to 47 and then to 29, although that machine was worth about 60.
   Each correction stopped the cluster for about 1 s. On 270 machines there were up to four in a cycle, 3 s apart.

## The changes

| change | where |
|---|---|
| A node that has had no step of an iteration to run for 20 ms sends the part of a halo that it has. The requester asks again for the rest | `transfer/serve.rs` |
| Neither side moves an iteration's copies while it has steps of that iteration queued. The commit needs those steps anyway | `storage/step_queue.rs` |
| Six open iterations at real load, not four. A node keeps five states for the codec in any case | `coordinator/settings.rs` |
| No speed is measured while blocks move, or for three commits afterwards | `coordinator/health` |

The first three were only timed together, with the fourth on and no backup steps, in two runs of six cycles:

| | without the three | with them |
|---|---|---|
| a cycle, s | 27.3, 26.2, 23.4, 24.4 | 22.3, 25.3, 22.0, 24.0 |
| the mean node's waiting, s | 7.4, 6.6, 5.5, 5.7 | 3.5, 5.2, 3.4, 4.6 |

Halo responses rose from about 750 to 1,100 a node and cycle. The fourth was not timed alone. Before it, 4 of 34 calm cycles had two
corrections in a row. [342](342-a-cycle-after-slack.md) has the whole.

## What did not pay

| idea | result |
|---|---|
| The window of six alone | 25.2, 23.2 s, against 23.7, 22.6. The dependencies bound it before the window does |
| Partial halos and the window, with copies as before | 26.4, 24.2 s, against 22.7, 22.6 with copies put off |
| Putting copies off for one more iteration | 25.6, 25.2 s, against 24.7, 24.0. It uses up the window |

## What is left

The busiest node now has steps queued for about 95% of the time, and the mean node for 80%. So the limit is a lasting difference
of speed, and no longer the bursts. A machine's cost for a unit of work changes by up to two times, and stays changed for 10 to 60 s.
We replayed the measured costs of twelve cycles against several ways to set the shares:

| shares are set from | the busiest of 18 over the mean | the worst node of all cycles |
|---|---|---|
| nothing | 1.63 | 2.08 |
| the cycle before | 1.37 | 1.62 |
| the same, with speeds raised to the power 0.5 to 0.75 | 1.32 | 1.53 to 1.56 |
| iterations 2 to 8 of the same cycle | 1.31 | 1.62 |
| iterations 8 to 19, for the second half | 1.30 | 1.50 |

So a better estimator can gain about 5%, and we did not build one. The last column is roughly what a large cluster sees.

**A wrong guess:** that waiting was only drift, which no slack could absorb. About a third of it was bursts.

# 12401. The planner fed on its own mistakes

Status: current. It follows [12400](12400-where-0-3-0s-forecast-day-goes.md), and changes the rules of [9200](9200-relief-within-the-open-iterations.md) and [10400](10400-starved-machines-are-left-out.md).

**Problem.** On 400 machines of one core, three cycles put 208, 305 and 353 GB on the wire, where about 90 are needed. A byte costs those machines 30 ns, so bytes took more of their time than steps.

## What the logs showed

| loop | how it fed itself | rule |
|---|---|---|
| The price of a byte | It was in proportion to the cores that steps had had. Bytes took those cores, so more bytes looked cheaper, and twins were dropped | The cores that a full link could have taken count too, up to the node's threads |
| Relief | An idle node handles its bytes between steps, so its pace looks high, and a busy node's looks low. About 40% of the nodes seemed late at any time. Each move then slowed two more | Moves may take 1% of the nodes' time, and the last nodes get that first. A full budget moves two nodes' blocks. A move must save its own processor time. Reliefs are 3 ms a node apart, like other plans |
| The first plan | The leader waited 1.5 s for samples, and planned as if the late ones had no rows. Nodes prefetched under that plan, and again under the next | The samples that have arrived stand for the rest, and a plan to prefetch under waits for a quarter of them |
| Memory | Relief counted eight states a cell, and admission counts halos too. Short memory ended the pacing, so two returned nodes counted as newcomers, and 3,060 blocks changed | Relief asks admission what each node has left. Newcomers wait for the next cycle whether memory is short or not |
| Nodes left out | While the cluster waited, every node that was busy was charged all of that wait | Nodes that stall at once share the blame |

Relief also gives nothing to a node whose disk is behind. Such a node has no steps left, so it looked furthest ahead. A block without a twin moves only in iterations that are not open, since on 50 machines its neighbours once waited 2.5 s for its rows.

## Each change alone

`closed_loop.rs` runs three cycles of the real planner and relief on 200 modelled machines, and tells them what their own bytes have made the nodes measure. With records of 1.6 bytes a cell, and a budget of 2%:

| | cells with twins | GB |
|---|---|---|
| as it was | 94%, 71%, 41% | 75, 96, 118 |
| the price alone | 94%, 97%, 97% | 75, 79, 82 |
| the budget alone | 94%, 81%, 66% | 50, 58, 68 |
| both | 94%, 97%, 97% | 50, 50, 50 |

**A wrong first try** gave the model equal speeds. It then kept its twins at either price, as 100 real machines had. The drift needs speeds that are measured anew in each cycle.

The model of 9200 shows what the rules cost on 50 machines of 8 cores. Each figure is the mean of six cycles.

| | s |
|---|---|
| no relief | 30.1 |
| the rules of 9200, with or without a budget of 2% | 22.8 |
| dense blocks only in iterations that are not open, with no budget, 2% or the chosen 1% | 23.7 |
| and with 0.5%, saved up for 3 s | 24.5 |
| with 2%, and late from 1.2 times an even division and not 1.1 | 25.1 |
| with 2%, and three times the payback | 24.2 |

So a timid relief loses there, and the budget costs nothing. The rule for dense blocks costs 0.9 s in the model, whose rows always arrive in 0.25 s. It was not timed alone on real machines.

Replaying the reports of the third cycle on 400 machines left out ten nodes by the old rule, most with an ordinary host. Sharing the blame left out one. Counting a node's bytes as work left out three, and was not built.

## Four hundred machines

The same 400 of Zen 4 ran both, with one seed. Every sampled iteration of the second run was right. The first was stopped before its check.

| | cycle, s | ingest | first iteration | the others | on the wire, GB | twins |
|---|---|---|---|---|---|---|
| before | 70.1 | 11.4 | 5.6 | 53.1 | 210 | 98% |
| | 88.9 | 10.5 | 16.4 | 62.0 | 262 | 95% |
| the rules above, with a budget of 2% | 49.3 | 7.7 | 12.2 | 29.4 | 101 | 98% |
| the same | 56.4 | 8.1 | 14.7 | 33.6 | 113 | 98% |
| with no relief | 50.9 | 10.2 | 5.2 | 35.5 | 93 | 97% |
| with 2%, late from 1.4 | 53.6 | 8.2 | 13.8 | 31.6 | 99 | 97% |
| with 0.5% | 51.1 | 8.0 | 15.0 | 28.1 | 100 | 97% |

Each setting had one cycle, so only this is clear: a small budget beats no relief, and a larger one gains nothing more. We took 1%, which is the least that costs the 50 nothing.

**The first iteration had become the largest loss.** A plan from real samples takes twice the work of a blind one, and the leader's one core gives it about a sixth of its time. It then came after the last batch, and was made once more for the larger sample before any node could fetch. It now waits 0.5 s for the last samples and not 1.5, and takes less work:

| on one core of Zen 5, for 400 nodes | before, s | after, s |
|---|---|---|
| the search for a reserve stops at the first worker with no traffic | 0.52 | 0.40 |
| a plan that is only sampled again is kept, if it is balanced, with no search | 0.26 | 0.04 |

## Three rules from the scenarios

**A large drop in pace is believed.** A node was expected to have the geometric mean of its recent and its steady pace. One at a quarter of its speed thus kept twice the work that it could do, for many seconds.
Now it is expected to be at most 1.1 times as fast as lately. [10400](10400-starved-machines-are-left-out.md) had found that this doubles the moves, which the budget now bounds.

| the most that is expected, over the recent pace | twenty starved iterations over calm ones, in 18 simulated worlds | the model of 50 machines, s |
|---|---|---|
| no limit | 1.46 to 1.91 | 23.9 |
| 1.2 | 1.31 to 1.60 | 23.4 |
| **1.1** | 1.29 to 1.45 | 23.1 |
| 1.0 | 1.23 to 1.64 | 23.1 |

**A node that is only nearly late keeps its twins.** One that had just been given a dense block passed a twin on, at many times the bytes. That rule took the model from 23.7 s to 23.9, which is within its noise.

**A node's last blocks do not fill its threads.** A machine at a hundredth of its speed kept one block, whose move seemed to save half of what it would. We first blamed the budget, and let such a node overdraw it, which changed nothing.

## Tried and dropped

- **Charging a move's bytes to its receiver's work.** A machine at a quarter of its speed then kept its blocks for too long: 11 to 15 s against 9 to 10 in the scenario. The budget already counts those bytes.
- **A move must save twice its processor time.** A slow node then sometimes kept all its dense blocks. A second saved on the last node is worth one on every node.
- **Believing the steady pace more.** On the 400, the last two seconds add almost nothing to the last ten in foretelling the next ten (weights of 0.1 and 0.8). But 9200 found the opposite on 50 with starved hosts, and the longer period already makes both spans longer on 400.

**Tests.** `bytes_that_take_processor_time_do_not_lead_to_more_bytes`, `a_node_whose_disk_is_behind_gets_no_blocks_and_no_copies`, `a_late_node_gives_up_twins_in_the_open_iterations_and_dense_blocks_after_them`, and those of bugs 12401 to 12406.

# 493. Short cycles learn from the last commit

Status: current

## The problem

Costs correct a plan only after four iterations with the same observations. So a simulation with cycles of five iterations or fewer kept
the built-in price of an observation for ever ([470](470-a-third-review-of-changed-fault-tests.md)).

## Options

| option | why not |
|---|---|
| correct after fewer iterations | a move cannot pay for itself in the few iterations that are left, and a cycle of one has none |
| keep the blocks' costs for the next cycle | the next cycle's observations lie elsewhere |
| **fit the price of an observation to the last commit, with that cycle's samples** | chosen |

The price is one number that is fitted to all blocks, so one iteration is enough. It is used only for the first plan of a cycle, and only if the
cycle before had no measured correction. Long cycles are planned as before.

The table has the busiest node's processor time in steps, divided by the mean. It is the median of cycles 3 to 8, in one run of each. Six local nodes on an
AMD EPYC VM computed 2,000 by 2,000 cells. Each cycle had 100,000 observations in a new place, whose trigger took 300 sines. The machine
was too busy for wall times.

| iterations in a cycle | before | after |
|---|---|---|
| 3 | 1.54 | 1.03 |
| 1 | 1.55 | 1.24 |

The scenario `short_cycles_learn_what_an_observation_costs` fails without the rule.

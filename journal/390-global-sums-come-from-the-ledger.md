# Global sums come from the ledger

Status: current

## The problem

A conjugate-gradient step needs dot products over the whole grid. A model could add to the statistics only in its
trigger, and could not read them. One script gave every cell a dummy observation, read the sums from the history, and
forked with new parameters in every step. It also had no way to stop where it had converged.

## Options

| option | why not |
|---|---|
| an all-reduce among the workers | a second barrier beside the commit, with its own failures. Replays and cones could not repeat it without the whole grid |
| sums that lag two iterations | no waiting, but no textbook solver is written that way |
| **read the last commit's statistics from the ledger** | chosen |

Every commit already records its statistics, and every node has the history of every commit that can be recomputed.
So a step's input gains one slice, and a replay, a cone or a rebuild reads it with no message. A fork copies its
parent's values by name, because its model may declare other statistics or other quanta.

## One iteration at a time

The first design let the leader open iterations ahead, and had steps wait for the commit. But the leader delays a routine
commit until it starts the next iteration, so the steps would have waited for that delay too. Instead, such a simulation
opens only the iteration after its newest commit. One entry then commits, opens and starts, and workers need no new wait.
The cost is that halos are not gathered while the commit is on its way.

## The stop rule

The ledger applies the rule as it applies the commit, so a change of leader cannot move the stop. A run with a rule also
opens one iteration at a time. Running ahead and cancelling would give the same commit, but the iterations that had
started would keep their batches, and the next batch's first iteration would depend on timing.

Two cases needed a decision.

- *A repeated call.* If the newest commit meets the rule, running on would make a script's result depend on how often it
  was started. Never running on would break cycling. So the newest commit counts unless new input follows it.
- *A rule that arrives during another run.* At first the rule took over that run, and restarted the iterations that were
  open. The random simulation then showed one caller's rule lowering another caller's goal from 64, which its check of
  call order rejected. The check was right: the stop would depend on timing. Such a rule is now refused, which also
  removed the restart.

[491](491-a-stop-rules-result-comes-from-the-history.md) settles what two callers get.

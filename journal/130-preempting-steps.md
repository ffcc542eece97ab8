# 130. Pause, share and cancel running steps

Status: current

**Problem.** Priorities ordered only the steps that were waiting. A model that takes 0.2 s for a cell stays far under the
limit of 5 s, and its step runs for hours. Two such simulations took every thread, and the priority-1 forecast stopped.
`cancel` let started iterations finish, and `delete` dropped the result without stopping the step.

## Options

| option | why not, or why |
|---|---|
| A time limit for a whole step | It depends on the block layout, so a model would fail on one cluster and not on another |
| Abort the running step, and start it again later | A step that is longer than the gaps in the forecast would never finish |
| A thread pool for each priority, with different niceness | Low priorities still take a part of each core, and users of one priority still block each other |
| **Pause the step on its own thread** | Chosen. No work is lost, and the same mechanism gives time slices and cancellation |

Only the last was built. wasmtime's epoch interruption was already compiled into every loop for the 5 s limit, so a
model's code does no more than before. The host adds one check of a flag for each call of up to 64 observations.

- **The new step does not wait** for the old one to reach its safepoint. It starts at once on another thread.
- **An interruption can be missed.** Each call of the module sets a new epoch deadline, which hides an interruption that
  came while the host was running. That is why the flag is also read after the deadline is set.
- **Fairness uses decayed usage**, first by user and then by simulation. We considered virtual time, as in Linux's CFS. It
  needs a rule for where a newcomer starts, and each simple rule either starves the old jobs or makes the newcomer wait.
- **A step is paused for an equal only once it is 50 ms old**, so that short steps just take turns.
- **Paused steps keep their memory.** Beyond two for each core, a simulation may have only one step under way.
- **A step's wall time leaves out its pauses**, or the node would look slow to the straggler detector.
- **A replay no longer has a rank of its own.** It would have waited for ever behind another user's slow step.

The search for other ways in which a slow model hurts found one more. The failure detector's timeout grew with the longest
iteration of *any* run. It now follows the runs of the highest priority.

## Cancel

`cancel` sets the goal to the newest commit, and replaces the head run with an idle one. Closing the open iterations of the
same run would be unsafe, as [entry 93](093-out-of-full-disks.md) found: the leader would count receipts for blocks that nodes
then release. Iterations that had started keep their batches, so the next `run` computes the same bits.

Revoking a token cancels its user's runs only if that was their last token that may write: nobody else but an administrator
could stop them. A priority above 0 is spared, so that replacing a token cannot stop the forecast.

## Numbers

Three nodes of two threads, a 512 x 512 grid, on a 32-core Xeon VM with a load average near 50. The slow model is
`spinning` in `bench/costly_models.py`.

| | before | now |
|---|---|---|
| from calling `cancel` until no step thread runs, 8 tries | hours | 9 to 47 ms |
| the same for `delete` | hours | 6 to 33 ms |
| 50 iterations alone | | 0.34 to 0.42 s |
| at priority 1, beside two users' slow models | never end | 0.29 to 0.36 s |
| at priority 0, as a third user | never end | 0.78 to 1.33 s |

"Hours" is computed from the time of one cell.

## Still open: the whole mix of users

`python -m bench --size tiny --nodes 3 --scenario shared` was run only at a load average near 100, once for each row.

| users beside the forecast | threads a node | the forecast's cycle | alone |
|---|---|---|---|
| 40 ordinary | 10 | 1.6 s | 0.8 s |
| 35 ordinary, 5 careless | 10 | 10.7 s | 0.8 s |

The forecast's steps took no longer, but its flushes did. Slow models fill every thread that the forecast leaves idle, and the
system gave the whole benchmark about three cores. With two threads a node, no single case cost the forecast more than half as
much again. So we suspect the busy machine, but have not shown it. If a quiet machine shows the same, the next thing to try is
`SCHED_IDLE` for long steps of ordinary priority. A thread cannot leave that class, so it would have to end with its step.

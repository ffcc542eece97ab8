# 1222. A replay took over the wrong block of a stopped one

Status: current

Area: leaders and links

**How it showed.** [1042](1042-a-right-block-was-coded-against-a-wrong-one.md) left this open. A faulty processor stopped a replay, and the failure was cleared before some node had heard of it.
The next replay stopped too, on about one seed in three. No wrong cell was served.

**Cause.** A node released a run's unverified blocks only if its collection of garbage ran while their iterations were not open. A node that lagged went straight from the old run to the new one, whose steps accept any block that is already there.

**Fix** (`release_leftovers`). When a node first sees a run that recomputes commits, it releases the recomputed, unverified blocks ahead of that run, before it works for the run or serves it.
It keeps those of iterations that an older run has open, since it may have given receipts for them, and all that a chain may need. The collection of garbage could have released the others.
A runner that lags also catches up with the second holder's ledger before it sends it such a block.

**Test.** `a_failure_that_is_cleared_before_a_node_has_heard_of_it_does_not_stop_the_next_replay`, which was expected to fail. It has the same 40 seeds, and fails without the fix.

**Cost.** A recomputation that is restarted always computes its open iterations again, where it could sometimes reuse them. Each new one makes every node walk its catalog once.

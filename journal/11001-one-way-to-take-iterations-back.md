# 11001. One function takes iterations back, and waiting input moves up with them

Status: current

**The problem.** A cancel, a `set_aside`, a verdict and `Reassign` each closed iterations in a way of their own. Outside tests found a lost batch ([11002](bugs/11002-a-batch-after-two-cancels-was-left-out.md)),
a sound node that was named faulty ([11003](bugs/11003-receipts-outlived-their-iterations.md)), and input out of order ([11004](bugs/11004-input-and-probes-stayed-behind.md)).
In their records, 618 of the batches for idle simulations skipped iterations, by up to 28.

**The rule.** `take_back` clears the dispute, abandons the blocks after the newest commit and replaces the head. If the run goes on, the same iterations are computed from the same input.
If it was cancelled or has failed, `started` goes back to the newest commit, and the batches, assignments and probes that were not booked move up to the next iteration.

**What cannot all hold.** A run is at 500 and has started 547, so a batch is acknowledged for 548. The run is cancelled. We want four things: it stops at 500, a new batch joins 501,
the new batch does not go before the old one, and the old one stays in 548. Any three are possible. Only the last option below was built. The others were weighed on this example.

| option | what it gives up |
|---|---|
| Keep the iterations started, as before | A batch for an idle simulation misses up to 48 commits. |
| Lower `started` only as far as the waiting input | The same, whenever input waits. |
| Finish the started iterations before the cancel takes effect | A cancel cannot stop a slow or endless step. A failed iteration cannot be finished at all. |
| Acknowledge a batch only when its iteration is next | A sender waits for up to six iterations, and for ever behind one that fails. |
| Take iterations back for each batch that arrives | A steady stream of batches stops all commits. |
| **Move the waiting input up** | The first acknowledgment can name too late an iteration. |

We chose the last, since it alone keeps the promise that a batch is in the first iteration that starts after its acknowledgment. Whoever needs a fixed iteration books it, as the cycling service does.

**What it costs.**

- After a cancel or a failure, a script that gives its first `Ack`s to `stratus.reference` must take them from the history. `run(after=ack)` looks the batch up by itself.
- Sealed tables and the archive never change, so a batch or a probe enters them only once it can move no further. That delays it by the iterations that had started.
  While a run is stalled with iterations started, at most 65,536 batches can wait behind them, and the archive is not current.
- A cancel discards what had been computed of up to six iterations of a large state.
- Batches that were admitted for several iterations may not fit in one. They then move only as far as they fit, and the iterations before that stay started.
- Input that 0.3.0 acknowledged may be sealed, so it stays where it is, and `started` is not lowered past it, unless the simulation had failed.

**Wrong guesses.** We first meant to move input only at `set_aside`. But a failed simulation can stay so for weeks, and its waiting batches would have been missing from the archive all that time.
So the failure itself takes the iterations back. We also meant to make a step ignore an abandoned record. That would not have been enough, because the record also blocks the write of its successor.
Nodes already drop such records before they work for a new run or serve it, so the ledger only has to guarantee the new run.

**The list of abandoned blocks** now gets an entry with each cancel of a running simulation. An entry is dropped once a later one covers it, or no commit that it could affect is kept.

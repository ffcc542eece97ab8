# 134. A fork depends on its commit alone, and a retention can change

Status: current

**Forks.** A fork took every batch that its parent still had, including those for later iterations. Batches
arrive and expire, so one fork of one tag gave three answers at three times. A fork now takes the batches
whose first iteration is at most its commit. Those are fixed before the commit exists, and a tag keeps them.

That alone would have broken the way out of a model failure: the bad batch begins in the failed iteration,
and so do the other 1,199 batches of that cycle. We considered taking later batches whenever `without` names
one. That brings the dependence on time back without the user asking for it. So it is explicit:
`later_batches=True`, which is refused if any of those batches may have expired.

A fork also began with its parent's plan. If that plan had shards and the fork's model was `Ordered`, the
fork could not use them. Such a fork is now planned afresh.

**Retention.** `retention=None` meant 100. It now means for ever, and leaving the argument out means 100, or
on a resume what the simulation has. `set_retention` changes it.

Any command can be logged twice, and late. "Keep 5", then "keep for ever", then a late repeat of "keep 5"
would delete commits that the owner wants. So the command names the ledger index that its sender saw, and
the ledger ignores it if the retention has changed since.

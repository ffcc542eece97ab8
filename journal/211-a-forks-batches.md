# 211. One rule chooses a fork's batches

Status: current

**Problem.** A fork's records and its inputs were chosen by two rules. The history and `stratus.reference`
apply the fork's lifetime to its records. The steps read its cohorts, which were chosen by the parent's
lifetime. With a longer lifetime, the history listed a batch in ten commits whose cells never had it.

The cohorts also kept a parcel from which the fork took nothing. So the documented remedy for a lost batch,
a fork without it, waited for the lost parcel for ever.

**Decision.** A fork first decides which batches it leaves out. Its records and its cohorts are both what
remains, and a parcel with no remaining batch is dropped. A status that waits for lost batches now gives
their sequences; before, nothing told the owner which to leave out.

That left one question: does a longer lifetime revive a batch that has ended in the parent?

| option | consequence |
|---|---|
| revive it if its rows are still kept | the same call gives different forks at different times, which [134](134-forks-and-retention.md) ruled out |
| revive those that took part in the forked commit | every anchor and tag at the end of a cycle would keep that cycle's observations, on three machines, in case somebody forks it with a longer lifetime |
| refuse the fork | "what would more iterations do?" is a reasonable question |
| **leave it out, and take it as new if it is sent again** | costs one exclusion |

The first commit of a fork was computed by its parent. Its `inputs` list only batches that took part in it,
but not those that the fork left out or that a shorter lifetime has ended.

**Repeats.** A request with an existing fork's name was compared by its commit and, in one direction, by
`without`. So an edited call silently gave the first fork. A fork now keeps its parent's id, `later_batches`
and a hash of `without`, and any difference is a conflict. The parent matters because a fork and its parent
share a commit but not their batches. A repeat with `later_batches` gives the existing fork even if the parent
has received more batches since, or a script could not be run again.

**Why the simulator missed it.** Its forks changed only the module. They now also change the lifetime, the
reach and the fold, and every commit is compared with the reference on the batches that the history lists.

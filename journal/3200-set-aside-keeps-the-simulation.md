# 3200. Setting a batch aside keeps the simulation

Status: current

**Problem.** [Entry 1641](1641-setting-a-batch-aside.md) made a failed simulation its own fork, and hid the original. Every route then had to remember both. Outside tests showed 27 cases in which one did not, nearly all
with no fault: panics, wrong readings, other forks, pruned commits.

| option | why not |
|---|---|
| mend each route | 13 files knew of the hidden simulation already. Its second reservation of disk, and its place in the quota, are no matter of routes |
| keep one record, and give later blocks another id | Replays, cones and chains all take a block's id for its simulation's |
| **mark the batches, and abandon the uncommitted blocks** | chosen. Disputes already abandoned blocks ([1541](1541-when-twins-disagree.md)) |

One entry marks the batches, clears the failure, abandons the blocks and restarts the runs. Steps see the batch in the cohort of its real lifetime. The batch is also kept as it was acknowledged,
for forks of earlier commits and for the archive, until no such commit is left.

**Nodes that lag.** Two things could reach the new run from the old one.

| what | options | chosen, and why |
|---|---|---|
| rows of a shared parcel | The request carries the number of marks, and a holder with another number refuses. Or the request names its batches | The second. The holder needs no ledger, and a cone that began before the mark need not begin again. It costs a few bytes a batch |
| blocks and totals of the failed iteration | The leader opens nothing until every working node knows the entry, as for disputes. Or each request for a block names the entry, and the holder applies it first | The second, and the leader's barrier is deleted. It waited for paused nodes, and did not cover a node that is not working, which a cone may still ask |

**Probes.** `started` goes back, so that a corrected batch can join the failed iteration. A new probe can then begin before one that was added during the failure. Making it wait would break P104,
and moving the older one would change a file of the archive. So a commit has the readings of every probe up to the newest that has begun, and each is read only from its own first iteration.

**Wrong guesses.** A batch or an assignment that never took part seemed to need no keeping. But a restore to an earlier commit drops the mark, and then needs the file. And manifests listed only the marks up to
their last commit, so a restored fork with `later_batches` would have lost its later ones.

**Old folders.** A hidden simulation of format 9 cannot be merged, since its blocks bear its id. `formats/predecessors.rs` has what reads it.

**Costs.** The rows of a batch that was set aside stay on the disks, and in the quota, for one retention. A holder that lags answers a request for a block only once it has caught up.

**Tests.** Two in seven of the simulator's seeds have a client that sends bad batches and sets them aside. `scenarios/set_aside.rs` stages both kinds of lag, and each has a planted bug. The random client caught no planted holder in 150 seeds, until it paused a holder itself and made its batches share a parcel. It then did in 5 of 76.

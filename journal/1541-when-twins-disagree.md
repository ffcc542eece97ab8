# 1541. Let a third machine decide between twins

Status: current

**Problem.** With twins ([1540](1540-twins-by-cost.md)), most blocks are computed twice in every iteration, so a faulty machine
is found at once. The rule for two different results was to stop the simulation for good. One bad machine in 400 would then
stop every forecast.

## What has to be discarded

Receipts are compared only when an iteration is next to commit. By then the wrong cells have gone to neighbours as halos. Both
holders of such a neighbour read the same halo, so they agree on a wrong result.

| option | outcome |
|---|---|
| commit the majority's block, and have the loser drop its own | not built: the next iteration would commit wrong neighbours with matching receipts |
| send halos only after the digests have matched | not built: every step would wait for a second machine and the leader |
| abandon every uncommitted block of the simulation | chosen. It costs one window of iterations, once |

A rescue already abandons the blocks that were stored before some index, on disks that return at any later time. A verdict adds
an entry to that list. Two gaps had to be closed, because nodes go on running through a verdict, as they do not through a rescue:

- A step or a copy that began before the verdict can end after it. So a record carries the index at which its work began, or at
  which its sender stored it, and the store refuses it.
- A node that lags could serve a wrong block to one that does not. So the leader opens nothing until every working node has
  reported the verdict's index.

## Who decides, and what happens to the loser

Both results are in the ledger, so a new leader or a restart of every node loses no dispute. We first meant to give the arbiter an
ordinary step. But a step accepts a record that is already there, and a third rank may hold a copy of the wrong one. It would then
convict the healthy machine. So the arbiter computes without looking at its store, and stores nothing.

The loser gets no work until its process is restarted. Draining it would have needed no new state, but one flipped bit would then
remove a machine. With two machines, or three different results, the simulation stops as before.

## Limits

Twins are chosen for speed. A block without one, or whose twin fell back to a record, is still computed only once. A difference in a
replay stops the simulation, as it did, and that failure can be cleared. In random runs the wrong twin strikes only a healed
cluster: among other faults its receipt can be lost, and then nothing is promised.

# 142. Log a plan as its difference from the one before

Status: current

**Problem.** In the [simulator](140-the-full-size-simulator.md), 400 equal machines with a faster kernel committed every
0.33 s, but five times in a cycle stopped for 0.9 to 1.5 s. That cycle had eight plans. A plan of 9,000 blocks is about
110 kB, and the leader sends it to every node: 44 MB through one core and one link, ahead of the entries that start the
next iterations. No window hides that. The cost grows with the square of the cluster.

| option | |
|---|---|
| Plan less often | balance needs more corrections, not fewer |
| Let followers relay the log | a second path for entries, with its own failures. Not built |
| Send each node only its own blocks | a node needs its neighbours' ranks, a reader needs all, and replicas would differ. Not built |
| **Send only the assignments that changed** (2d0a65b) | kept |

Blocks tile the grid, so a difference needs no positions and no deletions: the new plan is the changed assignments, and
those of the old plan that overlap none of them. A decision is applied only to the ledger on which it was made, so the
old plan is always the one that the leader saw.

| on a simulated forecast day at 400 nodes | assignments sent |
|---|---|
| before: every plan | about 9,000 |
| a cycle's first plan | 1,211 |
| a correction | 197 to 521 |
| after a node is lost and 47 speeds have changed | 1,584 |

The health code changed at the same time, so we have no cycle time for this change alone. Each node still builds the
whole new plan, which costs about as much as decoding it did.

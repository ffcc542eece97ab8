# 11701. Labels that contradict each other

Status: current

**Problem.** One machine name in two racks ([bug 11703](bugs/11703-one-host-name-in-two-racks.md)), and labels on only some machines ([bug 11704](bugs/11704-a-forgotten-label.md)), could each put every copy in one rack.

| one name in two racks | outcome |
|---|---|
| tell hosts apart by their addresses | hosts behind one address would pass. Not built |
| refuse every join that differs from a live node of its machine | a machine with two nodes could not be relabelled by restarting them. Not built |
| **refuse, unless the node itself had the other label. Then the machine has moved, and its other nodes are declared down** | chosen. They come back with the new label, or are refused |

A node that is silent counts as live, because its copies do. If two such hosts were enrolled by 0.3.0, each is refused after the upgrade until the other is down or renamed.

| partial labels | outcome |
|---|---|
| the mixed rules | removed for their bugs ([7800](7800-labels-count-for-all-or-none.md)) |
| want two different labels among each value's holders | early in a roll-out, two machines would get a copy of everything. Not built |
| refuse all new data | the forecast would stop for the whole roll-out, which the guide tells operators to do one node at a time. Not built |
| **refuse new simulations** | chosen |

So a new cluster never stores anything under partial labels, and once labels count, no node joins without one.

**What it costs.** During a roll-out, and until an unlabelled machine that died is removed, no simulation is created or restored. Forks, batches and runs go on.

**What is left.** A cluster that has simulations, and is then labelled in part, goes on placing their copies by names. It is as safe as it was with no labels, and no safer. That is a known issue.

**The simulator's** operator gives all labels when a simulation is refused, so its random clusters now spend less time partly labelled.

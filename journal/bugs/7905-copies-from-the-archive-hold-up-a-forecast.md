# 7905. Copies from the archive hold up a forecast on tight disks

Status: current

Area: the archive

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: a wait. Promise: P58.

**How it showed.** With room for 24 states, the cluster's token read two expired commits and dropped their Datasets. The forecast's batches and tag were then refused, and its run paused before an anchor.
With no copies, the same calls passed. A reader whose copy does not fit gets a `CapacityError` that advises a smaller grid.

**Cause.** A Dataset whose lease has given way recalls its commit. The copy reserves disk like any simulation, for ten minutes after its last read, and gives way to nothing. A quota bounds each named user's copies.

**Fix.** A copy's states, inputs and run are counted with the spans of [7500](../7500-a-lease-gives-way.md), and not in the reservation. The same rule ends both, and copies go first.
A copy is admitted only into free room, and otherwise its reader gets 410. Letting it displace other copies was rejected: two readers could then delete each other's for ever.

**Tests.** `tests/archive/test_room.py`.

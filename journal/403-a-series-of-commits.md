# A series of commits costs one replay

Status: current

## The problem

One cell's values in 300 commits took several times as long to read as the whole grid took to compute. Each read computed its own
cone from the last anchor, so the cost grew with the square of the distance from the anchor.

## The design

The cone of a window in commit k already contains that window in every commit since the anchor. So one request now returns all
of them, and the budget and the comparison of two machines are those of a single cone. With 256 by 256 cells on three nodes,
one cell's 300 values take 0.6 s, after a run of 1.0 s.

A larger window needs a replay. The client leases the wanted commits of one anchor's interval, and reads the last first. A
replay keeps every leased commit that it passes, so the others are then on disk. This needed nothing new in the protocol. Reading
them in ascending order would compute no more, but would start a replay for each commit, and the leader looks for replays only
every 100 ms.

xarray loads a Dataset one field at a time, which would cost one replay for each field. So a read of up to 256 MiB fetches all the
fields. `tests/cluster/test_time_axis.py` counts the cells that are computed.

I considered a larger budget for the cones of a series, because they avoid a replay's flushes. But two machines compute each cone,
so a small grid would then have cost two replays.

## `keep_every` stores nothing

The kept commits follow from the definition, so the ledger lists no more than their checkpoints. They take the same paths as tags:
three copies, the batches that a fork of them needs, and the quota. Creating a tag for each was simpler still, but every status and
history would have listed thousands of them.

The work for each entry of a running simulation grows with the number of its kept commits, as it does with tags.

## Times are labels

Nodes count iterations, and the time axis is only metadata. Every Dataset has the coordinate `iteration`. It has `time` only if a
step was given, because a made-up time would be taken for a real one.

An observation's time selects the iteration that ends at or after it. An assignment's time is that of the commit whose fields it
replaces, because a forecast is valid at one instant, and so that time must be exact.

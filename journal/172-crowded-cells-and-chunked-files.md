# 172. A crowded cell, and an initial state that is compressed by level

Status: current

## A crowded cell

With 750,000 observations in one cell, each was triggered 12 times an iteration. The planner split a costly
block until it was no wider than one observation's reach, and only then made shards. By then its cuts had
gone through the reach, and every piece saw every observation.

A block is now left whole, and sharded, if a cut would multiply its observations' cost by more than 1.5 and
it is small enough to afford all the shards that it needs. A cut through evenly spread observations
multiplies the cost by about 1.35 at the most, so storms are planned as before.

| 12 places of the crowd, 16 nodes | blocks that its reach touches |
|---|---|
| before | 8 to 12 |
| after | 1 to 2, and once 4 |

A cut near the root of the tree cannot be avoided. Our first rule accepted blocks that could afford only a
few large shards, which left the busiest of 64 nodes 16% over the mean.

## A chunked initial state

A NetCDF file with one compressed chunk for each level loaded in 13 times the processor time of reading it,
because every column of blocks decompressed every level.

Pieces are boxes, so no order of sending avoids that, and a cache in memory would have to hold the whole
state. The client now copies such a field once to a mapped temporary file, which the system can page out.
Loading 323 MB takes 4 processor seconds, about as long as reading the file. The copy is
skipped if it would take half of the free space, and by a client that loads only a `part`; those cases are
as slow as before.

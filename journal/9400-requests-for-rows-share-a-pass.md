# 9400. Requests for rows share a pass

Status: current

**Problem.** A forecast day of the stand-in on 1,000 nodes, on one quiet machine of 32 AMD cores, one run of each:

| | cycles, s | the first iteration of each, s | a typical iteration, s |
|---|---|---|---|
| 7741e765 | 30.8, 30.1 | 12.3, 14.6 | 0.36, 0.24 |
| 6dd20dea | 23.1, 43.4 | 8.0, 27.7 | 0.21, 0.18 |

[1781](1781-one-block-for-each-of-many-nodes.md) had put the first iteration down to new connections. That was wrong: all of those take under a second of the 32 cores.

**Cause.** Each node has 92 MB. A cycle has twelve parcels of 12 MB with their keys, and a client's gateway holds three. It cannot keep them, so it served one request at a time,
and read, checked and indexed the parcels again for each. That takes 15 ms, and a third of the nodes ask. How long the cycle took depended on which holders had several parcels.

| option | |
|---|---|
| Let one parcel always stay in memory | a holder of several would still read them for each request |
| Let each request wait for room, parcel by parcel | every waiting request holds a part of its response, and nothing bounds their sum |
| **One pass answers all requests for the same parcels** | chosen. Their areas are searched together, and those that do not fit in one response wait for the next pass. So the memory is what it was |

**Gain.** 120 such nodes with the same twelve parcels, on four cores of a busy Ice Lake Xeon, one run of each, with the same digest:

| the first iteration | before | after |
|---|---|---|
| processor s of the four busiest nodes | 1.3, 1.5, 1.8, 1.8 | 0.2, 0.3, 0.6, 0.8 |
| of all nodes | 20.0 | 11.9 |
| s | 6.7 | 3.4 |

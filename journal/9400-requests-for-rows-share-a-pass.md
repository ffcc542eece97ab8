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

**On 1,000 nodes,** in turn on another quiet machine of 32 AMD cores (family 25), one run of each. Both were right. The new build has other changes too.

| | cycles, s | the first iteration of each, s | a typical read, s | the slowest 1% of reads, s |
|---|---|---|---|---|
| 7741e765 | 27.2, 30.7 | 10.2, 13.4 | 0.57 | 2.2 |
| fe9106fe | 18.9, 21.0 | 4.3, 5.9 | 0.54 | 3.6 |

**The reads miss their target, which is half of 7741e765's time, and are slower than they were.** At 6dd20dea, whose readers took leases, the slowest 1% took 1.7 s on the first machine. [10501](10501-three-comparisons-with-the-last-release.md) has the cause.

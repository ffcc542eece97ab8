# 158. Halos as differences from their own past

Status: current

**Problem.** Halos travelled raw, and were 31% of the traffic at full size. They are asked for by name,
and a request can be retried at any holder, so there is no connection in which to keep a coder's state.

## Design

The asker says how many earlier iterations of each box it has. The sender uses as many as it has too,
and says how many. With none the answer stands alone, so any holder can still answer.

**The asker seldom has the last halo when it asks for the next.** Requests for every open iteration
wait at the neighbour together. There were three ways out:

| | |
|---|---|
| name only the halos that have arrived | in the simulator's scenario this coded nothing: 401,664 bytes for 401,664 |
| ask only when the last halo has arrived | not built: it adds a round trip to each iteration of a small simulation |
| **also name the halos that are being fetched** | the asker waits for them before decoding, and asks again if one never comes |

**The sender keeps the boxes that it has cut.** Its blocks hold the same past, but a face along x is a
run of a few cells in each row, and cutting it from five blocks would miss the cache for every run. Both
sides keep fewer iterations if theirs would take over a twelfth of the node's memory.

**A coded box carries its digest.** Decoding against a different past gives wrong cells and no error. Two
holders' values can differ only if a machine is faulty, but a halo has no later check, as a record has.
On a mismatch the asker drops that past and asks again.

Coding runs on the protocol's thread, as cutting the boxes always did. By the codec's speed it should
take about 8 ns a cell at each end, against 90 for the bytes saved on the one-core VMs; it was not timed.

## Result

`python -m bench --nodes 8 --size real-load --cycles 2 --limit skip`, one run on a busy 32-core Xeon VM,
with entries 156 and 157. Its checks passed. In the second cycle a node was declared late, and 12% of the
cells moved.

| for the mean node | cycle 1 | cycle 2 |
|---|---|---|
| received, MB | 545 | 643 |
| of which halos, MB | 23 | 34 |
| the largest node's peak memory, GiB | 0.71 | 0.98 |

Before, a node received 1.2 GB a cycle on 357 machines. With 8 nodes a node has fewer neighbours, so the
halos here are smaller than they will be there.

# 352. A rebuild of lost blocks competes with the takeover

Status: current

All runs: 16 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load --scenario lost-block`. An iteration takes 0.37 s.

**Problem.** Losing both holders of a block cost up to 21 iterations, and the aim is 12. We had blamed the sequential steps of touching
blocks ([270](270-overhead-explains-busy-time.md)). In a log of one run of 9c3e70b they were a quarter of the gap in commits:

| seconds | phase |
|---|---|
| 0.1 | both nodes are found silent |
| 1.1 | the leader waits for them to return |
| 1.7 | edges are fetched. One slow node served far more than its share, because it was the first holder listed |
| 1.2 | 47 steps of one dense block |
| 0.5 | the next iteration commits |

## Each change showed the next limit

Each row adds to the one before. There are only two runs of each, and the seeds differ in what they lose, so the logs are better
evidence than the gaps.

| change | the gap, s | what the logs then showed |
|---|---|---|
| Begin at once. Divide the edges among their holders. Cut boxes from a chain while it is decoded tile by tile | 5.8, 7.8 | **Slower.** The rebuild now began during the takeover. Its jobs had the low priority of steps, and one step of 3 ms waited 1.3 s behind the takeover's decoding |
| Decode edges first, and give groups to the nodes that inherit least | 6.6, 5.8 | Rows took 2.4 s, in four rounds that each waited for the busiest holder. Two small blocks fetched 75 MB, because their last step used the rows of the whole tile around them |
| The takeover's decoding follows all other urgent jobs. One large first round of rows, and only the block's own | 4.7, 4.6 | Edges took 2 to 2.7 s on the nodes that inherit most. Each read a chain's 47 records one after another |
| Read a chain's records together. Count a holder's takeover when dividing the edges | 4.8, 4.0 | The node that collected the rebuilt blocks had inherited the most, and the next commit took 1.3 s |
| The least busy node collects them | see [353](353-the-cost-of-each-fault.md) | |

**The wrong guess** was that the second of waiting was free to take. The takeover was running in it.

**What is left is mostly the takeover.** A lost block's neighbours mostly belonged to the lost nodes too. So their only holders are the
nodes that inherit them, and those nodes decode each such chain twice: once to take it over, and once for its edge. The slowest of them
needs about 2.5 s for both. The steps of one dense block take 0.9 to 1.6 s, and partly overlap that.

**The planner** now counts half of the work that a runner holds for a partner when it chooses that partner for a block. In its tests the
most work that two nodes share falls from 0.64 to 0.47 of a share at 400 nodes, and from 0.39 to 0.38 at 16. The busiest partner of one
lost node inherits 0.265 of a share, where it was 0.259. This was not timed on a large cluster.

**Not built: one block's steps on several nodes.** Sending each step away costs about as much as taking it. Nodes that each keep a
slab would all need the same edges, which are the limit.

The order of the urgent jobs, the choice of nodes, the size of the first round and the parallel reads change only timing under real
contention. So their scenarios in `cones.rs` read the trace of a rebuild and not its time. Each rule has a planted bug.

# 181. The profile after entries 143 to 159, and why no single change reaches three times the limit

Status: current

**Problem.** The nodes' processor time for a stand-in cycle on 8 nodes should be at most three times the
C yardstick's 14.4 s. What is left to remove?

`perf record` round `python -m bench --nodes 8 --limit skip --check windows --seed 1` at f4a082a, with the
data in `/dev/shm`. The machine was a 32-core Xeon VM at a load average of 75, so every hardware thread
had a busy sibling. The yardstick was not timed beside it. The cycle took 91 core-seconds, and 79 to 91
in other runs that hour. The profile includes loading the initial state.

| | core-seconds |
|---|---|
| step threads | **65.9** |
| folding | 21.9 |
| coding records: packing 5.3, predicting 2.6, fitting 2.2 | 10.1 |
| the module's trigger and aggregate, from other runs | 9 to 10 |
| copying the state in and out, with its prefetching | 7.3 |
| the operating system, from another run | 3.7 |
| staging observations | 3.2 |
| interpolating | 2.8 |
| delivering totals | 2.1 |
| the digest and the test for finite values | 1.4 |
| protocol threads | **15.6** |
| the operating system, from another run | 4.9 |
| coding, decoding and digesting halos | 2.2 |
| copying | 2.0 |
| encryption | 0.5 |
| writing, consensus and sorting observations | **about 7** |

Apart from the fold, no part is over an eighth. Removing all the copies, the delivery and the halos' coding
would save 14 s of 91. **The target is not met, and tuning these parts will not meet it.**

## Small experiments

These used a throwaway benchmark of a node's inner loop: step, digest and code every block of a calm
100 x 180 x 280 grid, with five earlier states and the node's allocator. The variants shared one core, as
in [147](147-interpolating-in-the-host.md), on each of three cores. A cell took about 28 ns.

| change | time of a calm step |
|---|---|
| **prefetch the old state four rows ahead of its copy** (kept) | 1 to 3% less in six pairs of six; the storm is unchanged |
| prefetch the cells that the next tile's fit will sample | 2 to 3% more |
| the coder prefetches to the second-level cache, twice as far ahead | the same |
| the coder prefetches with the non-temporal hint | 9 to 17% more |
| huge pages for the sandbox's window | the same |
| huge pages for the states | 10 to 13% less, but see [182](182-huge-pages-again.md) |

The kept change is worth about half a core-second, which a whole cycle cannot show. Entry
[148](148-copies-and-prefetching.md) prefetched a whole plane at once and gained nothing; one row at a time
does not fill the core's buffers.

## Halos

Coding a box, decoding it and taking both digests costs 6 µs and 11 ns a cell, with everything in the cache.
Where a byte costs 6 ns at each end, a box of 64 cells pays for itself and one of 32 loses 3 µs. So the
smallest coded box stays as it is.

Sending halos raw between nodes on one machine was not built. It would save the 2.2 s above, and add about
1.1 GB to the traffic, at an estimated 1.5 s. The lab has one node on each machine.

# 1720. Why cheaper parts gained nothing in a whole cycle

Status: current

**Problem.** In [1690](1690-six-machines-of-eight-cores.md) a stand-in cycle took as much processor time as bce1a305's, although its
parts had become cheaper. On fifty machines, nodes grew to 25 of their 27 GB ([1692](1692-fifty-machines-of-eight-cores.md)).

**Method.** `perf` with the kernel's time, from a cycle's first byte to its last commit. Eight cores of a 32-core Zen 5 VM were reserved, but the
others had a load of 50 to 200, and one build took 38 to 50 processor seconds. So trust counts and shares. Each figure is one run.

## The profile before

Eight nodes, eight cores, the first cycle, when the host had the pages ready.

| part | s |
|---|---|
| the kernel, with the digest | 23.6 |
| coding records | 3.1 |
| the protocol, its runtime and its allocations | 4.9 |
| sockets and TLS, for 2.3 GB | 3.3 |
| cutting, coding and decoding halos | 1.7 |
| sorting and selecting rows | 2.6 |
| writes, and the steps' share of interrupts | 2.4 |
| consensus and its log | 2.3 |
| page faults | 0.6 |

## The cause: first touches

In other runs page faults took 10.5 of 52 s, and on two large nodes 20 of 83. A huge page costs 0.03 s a GB if the host has mapped it, and 2.2 to 2.7 if
it has not. A fresh VM has none mapped, and this one returns free pages to its host after 2 s. On an idle VM, only the first run paid
those 10 s. A first cycle touches 4 GB, so it hid the gains of the step: run in turn, bce1a305 took 57 and 57 s in two cycles, and eb704a4e 53 and 45.

Later cycles should take no new pages, but they did. **jemalloc does not split a free range for a buffer that is 64 times smaller.** The
states that a cycle frees merge into ranges of gigabytes. With decay off ([1561](1561-history-by-what-is-scarce.md)), those stayed resident and
unused, until the node reached its limit, released them all, and began again. `lg_extent_max_active_fit` lifts the rule.

| a node's peak, GB, with two nodes and four shares | cycle 1 | 2 | 3 |
|---|---|---|---|
| before | 3.86 | 4.41 | 5.37 |
| after | 3.24 | 3.24 | 3.24 |

## The other changes

| change | what it gained |
|---|---|
| **A wait shares the entry of the commit that it awaits.** `sim.wait` asked for the status and then waited, and each request logged a sync. Those were over half of a cycle's entries | the log's writers woke 6,000 to 8,000 times, against 11,000. About 0.4 s |
| **Records and copies of an iteration share a flush**, up to 16 MiB. A node had flushed six times an iteration | the writers fell from 1.7 s to 1.0, and from 19,000 wake-ups to 5,000 to 7,000 |
| **Blocks of up to 16 MiB**, if each thread keeps three and the nodes have the memory | below |

The runs of each group shared the eight cores at the same time, so they had the same neighbours. Page faults still differed.

| largest block | steps, s | the protocol's threads, s | repeated triggers |
|---|---|---|---|
| 2 nodes, 8 shares: 4 MiB | 70.6 | 3.2 | 21% |
| 16 MiB | 63.7 | 2.2 | 15% |
| 8 nodes, 4 shares: 4 MiB | 33.0 | 15.0 | 33% |
| 8 MiB | 31.3 | 13.4 | 37% |
| 16 MiB, which leaves a thread two blocks | 36.9 | 12.8 | 45% |

## What did not pay

These were judged by the protocol threads' time over the steps' time, which was 0.36 to 0.37.

| idea | result |
|---|---|
| the program's code in huge pages | 0.37 |
| one thread for steps in each node | 0.39 |
| batching events for up to 25 ms, instead of 5 | 0.36 |
| coarser dense blocks, beside larger calm ones | 0.31, against 0.32 for the larger calm blocks alone |

The coder reads three old states at one core's rate from memory, 19 GB/s. We looked for a predictor that reads two. These are bytes a
calm cell at iteration 25, from a model of the coder in NumPy.

| ages of the states | bytes |
|---|---|
| 1, 2, 4, 5, as now | 0.97 |
| the same, with an ideal code for the residuals' lengths | 0.88 |
| 1, 2, 3 | 1.24 |
| the same, with each value's own rate of decay | 1.24 |
| the same, with the neighbours' changes | 1.25 |
| 1, 2, 4 | 1.26 |
| 1, 3, 5, 7 | 0.88 |

## What is left

No function of the protocol has over 0.12 s. The larger items each need a new design:

- Halos of only the cells that observations read would save most of 1.7 s.
- A gigabyte costs 1.4 s between two nodes' memories, of which the cipher is 0.25. Only fewer bytes would help.
- The log's writer commits two redb transactions for each entry, and checks its file before each page.

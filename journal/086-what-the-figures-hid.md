# 86. Three figures of balance that misled us

Status: current

## Flushed bytes of 2.05 times the mean, on 400 nodes

The plan promised 1.09. The benchmark measured a whole cycle, and the stand-in's 12 parcels have 36 copies
of 8 MB, where a mean node flushes 19 MB in all. It now also counts from the first commit on. On an idle
32-core EPYC VM, by `make bench ARGS="--nodes N --limit skip --check windows"`:

| nodes | commit | runs | arithmetic, after the first commit | flushed, the same | flushed, whole cycle |
|---|---|---|---|---|---|
| 64 | 02d0da9 | 3 | 1.09 to 1.11 | 1.11 to 1.15 | 1.17 to 1.19 |
| 400 | 4dc8975, 02d0da9 | 3 | 1.14 to 1.28 | 1.24 to 1.28 | 1.61 to 1.63 |
| 1,000 | 4dc8975 | 2 | 1.34, 1.43 | 1.41, 1.34 | 2.49, 3.41 |

Parcels stay as they are. They are flushed once, in an ingest of half a second; and at real load there are
nine copies for every node, which evens them out.

## Four whole states moved in one cycle, at full size on 40 machines

Some fifteen plans each moved a quarter of the state, where a node's share is 2.5%. We first suspected the
samples, then noisy measurements, then pieces that had been loaded on other nodes than their runners.

The cause was a rule for tidying up behind a storm: free every calm block under 1.25% of a share, so that
it can merge. Blocks are at most 4 MiB, so a share of 800 MB is 205 of them, and *all* were that small.
No test had shares of more than about 50 blocks. Now a block that does not merge keeps its node.

| moved, by `cargo run --release -p stratus-planner --example compare day` | freeing all | now |
|---|---|---|
| the first storm | 37% | 2.7% |
| one node of 40 leaves; it returns | 34%; 34% | 3.3%; 2.1% |
| the storm moves | 6.5% | 1.6% |

The next such run moved 0.33 of the state, under about as many plans.

A forecast day on 16 nodes must move about 16% a cycle: a share as a node is lost, another as it returns, and
3% for the storm. Nine cycles on one machine (02d0da9 and c1107a1) moved 15 to 18%, but for two at 29 and
32%, whose cause we did not find.

`compare day` also found that a node with several stretches counted as several witnesses to a region's cost
([31](031-noisy-measurements.md)). Noise alone then unbalanced those 40 nodes to 1.18; now it leaves 1.03.

## Three bounds in the tests that had been loosened

| bound | at first | loosened to | now |
|---|---|---|---|
| plans until the planner rests | 5 | 25 | 5 |
| arithmetic on 1,000 nodes, core-s | 2.5 | 3.8 | 3.0 |
| shares moved when a node comes, goes or slows | 1.6 | 2.1 | 1.1 for large shares; 4.2 for small |

- Resting late was a fault: a cluster pays for every plan. The planner now takes its rounds within one
  call. Testing up to 48 nodes then found a crew that dismissed one of its members with every plan.
- The arithmetic had not grown. Its prices had been corrected, so the old figure cannot be compared.
- Moving twice a share came from tidying, which may now move half of what must move anyway. But where shares
  are small ([85](085-one-territory.md)), one node runs two of them, and up to 4.1 were seen to move: 1% of the
  state on 400 nodes.

One territory also cost some balance, on purpose. The bounds on 1,000 nodes went from 1.25 to 1.3 for both
loads, and from 0.35 to 0.45 for a partner's inheritance; and on 400 nodes under a moving storm, from 1.15
to 1.2. Those on neighbours went from 50 to 28, on blocks from 10 to 3.5, and on the halo from 4.5 to 2.8.

The Cargo example that gave these figures has since been deleted. Commit 0f04562 has it.

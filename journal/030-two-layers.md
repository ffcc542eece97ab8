# 30. Plan in two layers, starting from the last plan

Status: current, and extended by 1540

**Problem.** With equal volumes, the node under the storm does 6 to 37 times the mean arithmetic.
Balancing that alone would give a few nodes nearly all the cells, and flushing is the larger cost.
Both must be even, and since the storm moves in every cycle, a new plan must move little.

**How it was measured.** `cargo run --release -p stratus-planner --example compare`, on a busy
32-core Xeon VM. It judges a plan by the observations themselves, not by the planner's samples, at
300 ns an observation, 70 ns a border observation, 12 ns a cell, 1.5 ns a halo cell and 30 µs a
block: the guesses of commit 4b51c52, which [31](031-noisy-measurements.md) later corrected. So
these are modelled costs; only the last column is a time. The figures are for a storm's
second cycle. *Work* and *flush* are the busiest node over the mean. *Halo* is bytes between nodes
in an iteration over the observations' bytes, with each block asking for its own. *Moved* is the
state that changes runner, and *copies* the state whose copy goes to a node that had none.

| nodes | design | work | flush | core-s | halo | blocks a node | neighbours | moved | copies | ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | static | 6.15 | 1.00 | 1.18 | 0.31 | 4.0 | 5 | 0 | 0 | 0 |
| | one curve | 2.06 | 1.50 | 1.26 | 0.41 | 11.2 | 8 | 22% | 33% | 2 |
| | two layers, afresh | 1.03 | 1.02 | 1.28 | 0.54 | 13.4 | 13 | 8.4% | 78% | 5 |
| | **two layers, kept** | 1.03 | 1.04 | 1.30 | 0.46 | 16.7 | 14 | 3.2% | 3.3% | 4 |
| 64 | static | 11.99 | 1.00 | 1.22 | 0.73 | 4.0 | 13 | 0 | 0 | 0 |
| | one curve | 2.19 | 1.50 | 1.38 | 0.95 | 10.8 | 14 | 29% | 23% | 3 |
| | two layers, afresh | 1.04 | 1.02 | 1.42 | 1.10 | 11.4 | 27 | 7.7% | 75% | 15 |
| | **two layers, kept** | 1.04 | 1.05 | 1.43 | 0.93 | 11.0 | 34 | 2.8% | 5.6% | 10 |
| 400 | static | 28.01 | 1.08 | 1.36 | 2.30 | 5.1 | 21 | 0 | 0 | 0 |
| | one curve | 2.34 | 1.56 | 1.78 | 2.32 | 8.5 | 22 | 31% | 30% | 4 |
| | two layers, afresh | 1.10 | 1.08 | 1.82 | 2.69 | 9.2 | 39 | 35% | 77% | 65 |
| | **two layers, kept** | 1.10 | 1.07 | 1.85 | 2.78 | 10.2 | 47 | 2.2% | 4.6% | 42 |
| 1,000 | static | 30.43 | 1.05 | 1.68 | 4.13 | 8.2 | 25 | 0 | 0 | 0 |
| | one curve | 2.33 | 1.61 | 2.33 | 4.11 | 11.1 | 25 | 33% | 81% | 6 |
| | two layers, afresh | 1.14 | 1.11 | 2.25 | 3.65 | 7.6 | 40 | 30% | 79% | 109 |
| | **two layers, kept** | 1.14 | 1.12 | 2.29 | 3.93 | 8.4 | 48 | 2.2% | 4.4% | 75 |
| 400, full size | static | 37.47 | 1.08 | 116 | 0.23 | 5.1 | 8 | 0 | 0 | 0 |
| | one curve | 2.16 | 1.49 | 123 | 0.25 | 23.4 | 11 | 29% | 28% | 5 |
| | two layers, afresh | 1.07 | 1.02 | 123 | 0.29 | 23.8 | 24 | 43% | 81% | 84 |
| | **two layers, kept** | 1.08 | 1.05 | 123 | 0.30 | 24.1 | 26 | 1.5% | 3.6% | 63 |

## The options

- **One curve** cuts the key order by the sum of a block's shares of arithmetic and of bytes. A node
  is then all storm or all calm, and neither is even. It is in commit ab13687, and
  was removed in the next, as was planning a frayed layer afresh.
- **Two layers, afresh.** Calm blocks are cut by bytes, and hot blocks then fill each node to the
  same arithmetic. The balance is right, but a storm that covers 2% of the grid shifts every cut
  between its old place and its new one.
- **Two layers, kept**, which we chose. A node keeps its blocks unless it is over its share. Only
  what is shed is cut among the emptiest nodes. The first plan is the case where everything is shed,
  so there is one algorithm. When one node leaves, 6.3% of the state moves on 16 nodes, 1.6% on 64.

Balance has a price. Every node has a second, distant territory, so about twice the neighbours; and
small blocks see their borders' observations twice, which adds 10% to the arithmetic on 16 nodes
and 36% on 1,000. Blocks are therefore split only as far as a cut needs, and to 0.28 of a node's
share, so that a late node's work divides among four partners: the one that inherits most gets 0.3.

Twenty small storms, a line, a sheet, a point (by shards), a gradient and half the grid all stay
within 1.11 on 400 nodes. The worst on 1,000 is the sheet, at 1.21. With a quarter of the samples
(47,000) the storm's 1.14 on 1,000 nodes becomes 1.18, and nothing changes on 64.

Where shares are small, [85](085-one-territory.md) has since given each node one territory.

## What failed: undoing wear

Kept plans fray. The `drift` table moves the storm, and replaces one node, in each of 300 cycles.

| cure | halo, 1,000 nodes: 3.64 at first, then after 100 cycles | real load on 40: 0.29, then after 300 |
|---|---|---|
| plan a layer afresh past 4 stretches a node | 4.93 (not yet triggered) | not run |
| exchange equal blocks to join neighbours | 4.51 | 0.68 |
| **free the smallest strays in each plan** | 4.47 | 0.54 |

Planning afresh triggered on 16 and 64 nodes, and moved up to 80% of the state in a cycle like any
other. Exchange was the obvious cure, and took more code to do worse. So each plan frees strays, up to
the weight that must move anyway and 1.5% of the state. This slows the wear but does not undo it:
under that much turnover the halo levels off near twice its first value at real load.

The Cargo example that gave these figures has since been deleted. Commit 0f04562 has it.

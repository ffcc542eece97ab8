# 1821. A cut is costly from 4% of overlap

Status: current

Five advected fields on 40 x 160 x 160 cells, with four nodes and ten substeps to a commit, were cut into 16 blocks. Each cut added just under
the 10% of computed cells that made it costly. That share leaves out the shorter rows and the added halos.

| limit | blocks | steps' seconds | nodes' seconds, in single runs |
|---|---|---|---|
| 10% | 16 | 1.15 | 2.0, 2.05 |
| **4%** | 4 | 0.66 | 1.7, and 2.0 under `perf` |

Numba takes 0.26 to 0.41 s, so the aim of four times that is still missed. In the profile of 2.0 s, the assembled formulas take 0.5, first touches of
pages 0.4, the rest of the steps 0.3, the protocol's and the sockets' threads 0.45, and consensus and writing 0.3. The case has only ten commits, so
the pages are never reused. The cost is that a lost node's share goes to one node whole, as it already did for wider overlaps.

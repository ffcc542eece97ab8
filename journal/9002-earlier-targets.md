# 9002. Earlier targets, and how they ended

Status: a record. This table was part of the manual until 0.3.0. The first two rows are from [8000](8000-where-a-full-cycles-time-goes.md).

A target is judged by its worst run. A *busy* machine ran other work too, so its figures are rough. Each journal entry has the runs.

| target | result | measured | journal |
|---|---|---|---|
| the slowest cycle at full size: 20 s | **missed** | | [8000](8000-where-a-full-cycles-time-goes.md) |
| the slowest 1% of its reads: 0.5 s | **missed** | | |
| a calm cycle on six machines: half of bce1a305's | not shown | | [1690](1690-six-machines-of-eight-cores.md) |
| the choice of twins or copies: within 5% of the better | not shown | it takes the better side, busy | [1540](1540-twins-by-cost.md) |
| two nodes on 32 cores: as fast as more | not shown | 14.9 s against 17.9 on eight, in one run; no other thread than the steps' is over 22% busy | |
| 85 bytes of memory a cell: at most 15% slower | not shown | it fits | |
| the stand-in's processor time: half of bce1a305's | **missed** | 0.78: 51, 41 and 43 s against 70, 58 and 55 | [1720](1720-why-cheaper-parts-gained-nothing.md) |
| its cycle: 0.9 of the rival's | **missed** | | [1690](1690-six-machines-of-eight-cores.md) |
| a `Max` or decimal quanta: 1.3 times the storm; bare sums: twice | met | 1.13 and 1.78, busy | [1701](1701-the-limit-and-the-variants.md) |
| stencils: 1.5 times Numba | **missed** | about 2, busy | [1700](1700-a-shorter-step.md) |
| loading five times as fast as bce1a305, and reading four times | **missed** | 4 GB take 4.5 s to assign, 2.5 to read and 3.3 to export | [1800](1800-tls-and-packing-without-the-gil.md) |
| a lost rack: 1.5 calm cycles | **missed** | 2.1 | [1862](1862-racks-at-48-nodes-and-fresh-seeds.md) |
| a lost room, with a witness: commits within 3 s; a witness 40 ms away: 5% | both met | 1.6 to 2.7 s, and no cost, with eight nodes on one machine | [9700](9700-two-rooms-and-a-witness.md) |
| a rolling restart: 1.25 calm cycles | **missed** | 1.23 to 1.34, with eight nodes on one machine | [9701](9701-a-planned-stop-waits-for-the-end-of-the-cycle.md) |
| a node paused in every iteration: 40%; 40 users: 15% | **missed** | 55% and 28%, on one busy machine | [1782](1782-small-runs-in-a-large-cluster.md) |
| a slow node, disk or link: 10% over its share | not shown | | |
| 1,000 nodes: 0.4 of bce1a305's cycle, and 99% of reads in 1 s | **missed** | 0.43 and 2.2 s | [1781](1781-one-block-for-each-of-many-nodes.md) |
| a tiny run on 1,000 nodes: twice its time on 8 | met | 1.05 | [1782](1782-small-runs-in-a-large-cluster.md) |
| the radar filter: half of PDAF's processor time | **missed** | 0.42 to 0.54, busy | [1820](1820-vectors-are-logged-once.md) |
| O-B and O-A: 10% more | met | 9%, but 13% with ten times the cells | [1820](1820-vectors-are-logged-once.md) |
| ten times that size: linear time and memory | not shown | | [1820](1820-vectors-are-logged-once.md) |
| moving an ensemble: three times plain NetCDF | **missed** | 9, busy | [1801](1801-member-files-and-one-member.md) |
| archiving: 5%; a cut-off to its analysis: 1.1 times the iterations | both **missed** | [the manual](../docs/performance.md#the-archive-and-the-cycling-service) | [1842](1842-archiving-yields-to-steps.md) |

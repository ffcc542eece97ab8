# 361. On one machine the profile is flat, and no further change paid

Status: current

**Problem.** One machine missed its targets for processor time, for the cycle, and for reads with 1,000 nodes. It still does.

## The figures

`python -m bench --nodes N --cores C --check windows` on a 32-core EPYC VM with AVX2, in turn, with seeds 48487 to 48489.
Every answer was right. In the first two rounds the VM's processors waited 42 to 383 s for the host's, and in the third under 5 s.

| | 0f04562 | 43cf779 | 550ae3b, the first version |
|---|---|---|---|
| 8 nodes on 8 cores, s | 10.7, 14.8, 12.2 | 9.1, 8.9, 8.1 | 57.9 |
| their processor seconds | 82, 110, 91 | 67, 66, 60 | |
| over the limit (target 3) | | 3.70, 3.67, 3.20 | |
| the cycle over the rival (target 1.25) | | 1.49, 1.47, 1.42 | |
| 16 nodes on 32 cores, s | 5.1, 5.9, 5.2 | 3.9, 4.6, 4.0 | 30.1 |
| the cycle over the rival (target 1) | | 1.37, 1.20, 1.25 | |
| 1,000 nodes, s | 32.9, 25.1, 22.5 | 23.3, 23.1, not run | |

With 1,000 nodes, 2befb3a took 15 to 17 s and about 470 processor seconds, and this commit took 640. We did not run the two in
turn, so a regression is not excluded.

## The profile

Shares of the nodes' samples, for half a stand-in on 4 nodes with the kernel on AVX2, at 9c3e70b.

| | share |
|---|---|
| the fold | 24% |
| the rest of trigger and aggregate, the digest and page faults | 34% |
| the codec, in steps | 8% |
| the protocol's thread, in which only copying (2.5%) exceeds 1.1% | 21% |
| consensus and its log | 5% |
| sorting, selecting and decoding | 4% |
| the store's writer | 3% |

A third of all triggers repeat an observation on the other side of a block's border. That is the largest cost that the limit lacks.

## Reads with 1,000 nodes

In a forecast day the slowest 1% took 6.4 s. The slowest reads come in the first six seconds of a cycle, and for some seconds after a
kill. Then both taking the lease and fetching the cells take 2 to 5 s. In the one kill that we traced, the slow requests were spread
over 900 nodes, so no single source is at fault: all cores are busy. At other times the lease takes about 0.4 s and the cells 0.2 s.

## What did not pay

| idea | result |
|---|---|
| Run all local nodes but the leader at niceness 9 | a steady lease took 0.2 s in place of 0.4, but the slowest 1% of reads took 7.6 s |
| One step thread for each node in place of two | 73 to 78 processor seconds against 75 to 78, with four clusters running at once |
| Blocks of 2 MiB in place of 4, for the second-level cache | 75 to 82 against the same |
| Link-time optimisation | not measured: its build did not finish in the time allowed |

## Removed from the kernel

113 lines: the assembler's shared division and its fused operations, the fold's loop for a single observation, a special copy for
small cells, and the sandbox's prefetches, conversion of totals and iterator of images. `examples/speed`, with old and new at once on
one EPYC core, showed the fast path within 3% or faster with AVX2 and AVX-512, and the sandbox up to 4% slower (8% for a block with
no observations). Division is slower on a Xeon, where this was not measured.

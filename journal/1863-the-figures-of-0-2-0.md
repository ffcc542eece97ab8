# 1863. The figures of 0.2.0

Status: a record

The manual gives figures of the present design. These are of machines with one core, and of the engine before twins. Bold figures missed their targets.

The separate machines are AMD EPYC VMs with 4 GiB a core. Their links carry about 75 MB/s through tunnels that
use the same core, and their speeds differ by up to two times. Each run there checked single iterations in five
windows. The two on 270 machines also checked a window through the whole first cycle. The one machine is a
32-core AMD EPYC VM that ran nothing else. Every run had a new seed.

## On 270 machines

One run each, of e9d5464. No machine was lost, and no read failed.

| | target | real load | full size |
|---|---|---|---|
| slowest cycle | 40 s at real load | **42.3 s** | 64.0 s |
| fastest cycle | | 38.4 s | 57.6 s |
| ingest and the first iteration, at worst | | 12.5 s | 15.3 s |
| the mean node's share of the iterations' time spent waiting, at worst | 25% | **52%** | 52% |
| the slowest 1% of reads | 1 s | 0.62 s | 0.73 s |
| received by the mean node in a cycle, at worst | | 0.68 GB | 1.17 GB |
| a node's peak memory | | 1.33 GiB | 1.84 GiB |

[Journal 193](193-270-machines-again.md) has each cycle.

## On 16 and 17 machines

Real load. The first table is of b0149ce on 17 machines.

| no faults, three runs | target | best | worst |
|---|---|---|---|
| a cycle | | 22.7 s | 23.6 s |
| a cycle, over that of 0f04562 in turn | 0.5 | 0.66 | **0.71** |
| a node's peak memory | 1.25 GiB | 0.99 GiB | 1.12 GiB |

The faults were timed on 16 machines, mostly at 5463257, each against a calm cycle.

| the cost of a fault, three runs | target | best | worst |
|---|---|---|---|
| one node at a tenth of its speed | 15% | 4% | 12% |
| one disk at 5 MiB/s, which is understated because its calm cycle was of a slower build | 15% | 3% | 15% |
| one link at 60 Mbit/s | 15% | 7% | **29%** |
| another node paused in every iteration | 50% | 58% | **80%** |
| both holders of a block destroyed at iteration 47 | 12 iterations | 14 | **21** |

Beside 40 other users, five of them careless, a cycle on 12 machines took 1.25 to **1.57** times a calm one, in four runs of
e9d5464. The target is 1.15. Those runs also failed one check, because an oversized model was refused with 503 and not 400
([journal 191](191-pacing-ordinary-work.md)).

## On one machine

The stand-in, three runs each. The **limit** is the job's arithmetic alone, in C. The **rival** is hand-tuned C and MPI that
flushes two compressed copies, with no encryption, checksums, ingest or recovery.

| 9caee10 | target | best | worst |
|---|---|---|---|
| a cycle on 16 nodes and 32 cores | | 3.9 s | 4.1 s |
| a cycle on 8 nodes and 8 cores | | 8.0 s | 9.1 s |
| processor time of 8 nodes, over the limit's | 3 | 3.04 | **3.27** |
| a cycle over the rival's, 8 cores | 1.25 | 1.49 | **1.60** |
| a cycle over the rival's, 32 cores | 1 | 1.25 | **1.35** |

| 1,000 nodes on 32 cores, 2befb3a | target | best | worst |
|---|---|---|---|
| a cycle | | 15.2 s | 16.7 s |
| a cycle, over that of 0f04562 in turn | 0.6 | 0.50 | **0.67** |
| the slowest 1% of reads, one run | 1 s | | **5.7 s** |

With 1,000 nodes the disks held 14 GB after 4 cycles and 26 GB after 16, because the benchmark then kept every commit for ever.
The same is true of every run of 0.2.0's benchmark without `--retention`, so those figures include no expiry. They have not been measured again.

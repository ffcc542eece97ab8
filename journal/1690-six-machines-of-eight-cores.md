# 1690. Six machines of eight cores

Status: current

## The questions

A capped link on one box costs no processor time, and keeps its speed under load. Links between VMs are tunnels, and may do neither.

1. What does such a link carry, with one connection and with several, beside idle and busy cores, and at what cost?
2. With 48 shares, does a calm cycle take at most half of bce1a305's time, with no node declared late and no voter replaced?
3. What limits a cycle then?

## The links

Six AMD EPYC VMs of 8 cores, 3 ms apart, all sending and receiving random bytes over plain TCP for 3 s. Their disks wrote 1.5 to 3.0 GB/s.

| each machine sends on | it receives, MB/s | cores spent |
|---|---|---|
| one connection | 63 to 206 | 0.7 to 1.4 |
| four connections to one peer | 115 to 314 | 1.1 to 1.7 |
| one connection to each of two peers | 213 to 421 | 1.7 to 2.0 |
| one to each of five | 310 to 380 | 1.9 to 2.2 |
| the same beside eight busy processes | 256 to 321 | 1.5 to 1.9 |

So a connection is a limit of its own, and a gigabyte costs about 6 processor seconds, which no node's account shows.
On e8a45c21 a calm cycle took 43.0 and 33.0 s. Its two anchors took 6 to 9 s of that, ingest 5 to 7, and the first iteration 3 to 4.
One cycle of a forecast day took 71.6 s.

## As the work went on

Each row had six other machines, and one run. Single iterations were checked in five windows, and were right.

| commit | what it added | calm cycles, s | ingest, s | wire, GB | cycles of a forecast day, s |
|---|---|---|---|---|---|
| e8a45c21 | | 43.0, 33.0 | 6.9, 5.4 | 29, 30 | 71.6 |
| abe68f3f | twins, whose number flapped; the new coder | 43.2, 37.6 | 8.7, 6.1 | 18, 20 | 85.1, 78.1 |
| 5a0bbb3f | the new step, several connections, coded rows | 29.6, 27.1 | 6.5, 6.2 | 6, 8 | 65.7 |
| the same, under `perf` | | 28.2, 28.1 | 6.2, 6.3 | 6, 7 | |

In that profile, nodes gave 6 to 8 GB back between cycles, and spent five cores for 3 s on faulting it in again. Selecting rows took every core
for 1.3 s after the last batch. In steady iterations 28% of the cores were idle. Fewer bytes a row did not shorten ingest.

## On one machine

In turn on an idle 32-core VM, with the stand-in's first cycle on 8 nodes, **the same changes gained nothing**. The parts that are cheaper alone do not show in the whole.
We suspect the first touches of huge pages, which a first cycle pays for. Only the newer commit timed the C programs before its cycle.

| | bce1a305 | 058afdf0 | the warmed rival |
|---|---|---|---|
| 8 cores, s | 7.5, 7.4, 8.0 | 7.7, 8.1, 7.8 | 6.3, 4.3, 5.9 |
| their processor s | 56, 56, 60 | 58, 61, 58 | |
| 32 cores, s | 3.6, 3.3, 3.8 | 4.0, 4.9, 3.3 | 2.9, 2.8, 2.8 |
| their processor s | 82, 77, 85 | 97, 116, 77 | |

## Three runs of 0b3f05df

These were on six further machines. They are not in turn with bce1a305, whose runs were given a wrong option. The sampled iterations were right.

| | first cycle, s | second, s |
|---|---|---|
| calm | 27.7, 25.7, 28.2 | 22.5, 25.3, 22.9 |
| a forecast day, once | 40.3 | |
| calm with `--memory 3427MB`, which is 85 bytes a cell, once | 65.0 | |

In the calm runs no node was declared late, and no voter was replaced. With little memory the wire carried 55 GB, against 6 to 7.

## Moving a state

`python -m bench.bulk --gb 2 --nodes 4`, on 32 idle cores, one run each:

| seconds | bce1a305, which has no TLS on loopback | 01d9ffc6 | with a third of its reading threads | with plain HTTP |
|---|---|---|---|---|
| load | 8.4 | 4.7 | 4.6 | 4.6 |
| read | 1.9 | **6.2** | 6.3 | 1.3 |
| export | 3.3 | **6.5** | 6.3 | 1.7 |

So TLS in the Python client limits large reads, and more threads do not help. That is not fixed.

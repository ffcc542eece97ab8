# 263. Where a cycle's time goes on separate machines, before and after

Status: replaced by 342

One-core AMD EPYC VMs with 4 GiB and AVX-512, whose traffic runs through tunnels on the same core. They differ by up to twice
and drift, so compare only within a table. The command is `python -m bench --hosts ... --size real-load --limit skip`.

**The target was half the time of 0f04562. It is missed: a calm cycle takes 0.66 to 0.71 of it.**

| 17 machines, calm, in turn, seeds 11 to 13 | 0f04562 | b0149ce |
|---|---|---|
| a cycle, s | 33.1, 32.4, 34.2 | **23.6, 23.0, 22.7** |
| a node's processor time, s | 18.6, 18.1, 18.7 | 11.9, 11.6, 11.9 |
| received by a node, MB | 639, 622, 649 | 618, 615, 619 |
| the largest node's peak memory, MiB | 941, 833, 893 | 1,146, 1,018, 1,044 |

Every run checked single iterations in five windows. These three runs of b0149ce and its forecast day below also passed the
check of a window through the whole first cycle.

## The profile

The mean machine in the first pair of runs, from `/proc`, in seconds:

| | 0f04562 | b0149ce |
|---|---|---|
| step threads | 12.9 | 8.0 |
| protocol thread | 4.0 | 2.8 |
| sorting, selecting, decoding, writing and consensus | 1.7 | 1.0 |
| tunnels, kernel workers and the benchmark's Python | 6.8 | 5.4 |
| stolen by the host | 3.0 | 2.6 |
| idle | 4.7 | 4.0 |
| **the cycle** | **33.1** | **23.6** |
| page faults | 567,000 | 199,000 |
| packets received | 27,000 | 22,000 |

Half of the old time is 16.5 s, and the core is busy or stolen for 19.8 s, so no better balance can reach it. Ten of those
seconds are the protocol thread, the tunnels and the host, and they follow the bytes: 620 MB received and 1,000 MB flushed, as
before. About 490 MB are the second copies of records. Only a smaller record or a cheaper link would change that.

## What each change is worth

The first six were measured on 16 to 24 such machines, each against its parent, mostly in two runs.

| change | worth | tested by |
|---|---|---|
| One request to each runner for an iteration's copies, not one a block | 2.3 s of processor time | `scenarios/traffic.rs` |
| Backup steps that the runner offers | 1.7 s less idle | `scenarios/backups.rs` |
| A write waits for the node's other steps (`storage/group_flush.rs`) | 0.5 s of processor time; 700 flushes for 3,900 | `scenarios/traffic.rs` |
| jemalloc keeps large free runs | 0.3 to 1.0 s of processor time | `server/src/allocator.rs` |
| Speeds are guessed from the cost of loading (correlation 0.84 to 0.92) | 29.1, 30.0 s to 27.7, 25.0 s | `health/monitor_tests.rs` |
| No corrections in a cycle's last 15 iterations | 1.5 s | replaced by [261](261-moving-blocks-within-a-cycle.md) |
| Formulas and a faster codec | steps from 12.3 to about 8 s | the kernel's tests |
| The assembler, on 18 machines | 23.9, 23.2 s to 21.3, 21.9 s | the same |
| [Sparing the clients' machines](260-ingest-and-the-clients-machines.md) | 12% of ingest with one client; nothing with four clients on 17 machines | `scenarios/traffic.rs` |
| [Fewer corrections, and eight partners](261-moving-blocks-within-a-cycle.md) | about 1 s when calm, and 2 s at a kill | the same |
| [Memory](262-page-faults-and-peak-memory.md) | about 200 MiB of the peak | the same |

**The last three rows together did not shorten a calm cycle on this small cluster.** In turn on 17 machines, 46ca02c (before
them) took 23.3 and 24.1 s, and b0149ce took 24.8 and 23.5 s. They aim at large clusters, at faults and at memory.

## A forecast day

| 17 machines, seed 14, one run each | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| b0149ce, s | **41.6** | 35.1 | 36.2 | 39.7 | 35.9 |
| 0f04562, two cycles only, s | 54.5 | **56.7** | | | |

The slowest 1% of reads took 0.69 s, and none failed. The largest node peaked at 1,426 MiB, when 15 nodes carried 17 shares.
Each machine also runs two or three readers, where one in ten would at full size. That and the two absent nodes explain most
of the distance from a calm cycle. The kill costs 3 to 5 s.

**Why the first cycle is the slowest.**

1. The slow node is not yet known. It has a full share, takes batches and parcels, and is found 1 to 5 s into ingest. Ingest once
   took 7.0 s against 3.9. Its blocks now move at once, and clients are told to avoid it.
2. The node's memory is fresh: 120,000 more page faults, or about 1 s.
3. Speeds are guesses from loading, made before the readers start. In the run above the leader's machine turned out to have
   half its guessed speed, and two corrections followed. Later cycles start from measured speeds.

The first two are smaller now: in three runs of two cycles on 18 machines, the first took 31.3, 36.3 and 33.3 s, and the second
35.8, 34.5 and 34.3 s. The third remains.

## What did not pay, or was not built

| idea | result |
|---|---|
| Take the anchor's third copy off the clock | It already is: the copy starts after the commit |
| Commit the anchor as a difference, and write it whole afterwards | Not built. The last iteration costs 0.4 to 0.8 s more than the others. The second holder would have to decode its chain, and the next chain could not start until then |
| Send a calm halo only where it is read | Not built. Halos are 47 of 618 MB, and a partial box has no past to be coded against |
| Fewer copies and system calls on the protocol thread | Not built. Apart from page faults, no function in it has 1% of a node's samples |
| A sleeping protocol thread, `TCP_CORK`, other congestion control, huge pages, following speeds every second | No faster, on 16 machines |

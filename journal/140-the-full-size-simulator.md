# 140. Simulate the full-size job with the real protocol and no cell data

Status: replaced by 190

**Problem.** A forecast day on 357 machines took 90 to 102 s a cycle, and the mean node worked for a third of that.
Such a run is rare and noisy, so designs for balance, takeover and ingest could not be compared. The fault simulator
computes real cells and knows no bandwidth.

## Where to leave the data out

The protocol, the codec and the kernel were all about to change, so the seam had to survive that. Only the last
option was built. The others were rejected on estimates.

| option | why not |
|---|---|
| A model of the protocol, not the protocol | it would show only what we already believe |
| A grid shrunk 6 times on each axis, with bytes scaled up | a halo of 3 cells cannot shrink. The planner would see other halos, and would weigh its fixed cost for a block 240 times too much. Storm blocks would be 3 cells wide, and some empty |
| Full-length buffers of untouched zero pages | cutting out halos alone would copy 2.7 GB an iteration |
| **The real grid, with cells that have no fields** (ed19c67) | kept |

Blocks, halos, border observations and dependency cones are then exact. Three things tell the rest:

- `Definition::scale` says that a cell stands for 16 bytes and a row for 500 observations. Plans, budgets and quotas
  go by that.
- `inspect::Contents` says which cells a message or a record carries, so the simulator can give it a size.
- `Work` counts sorted rows, decoded cells and so on where they happen, so a job is priced whoever starts it.

The weakness is a rule that reads the length of a payload. The choice of a parcel's holders did, and so made three
transfers in place of two. The measurement of links did too, and saw none. Both are mended, but an upload is still hedged
as early as a small one would be.

A machine has one core, which serves traffic, then urgent jobs, then steps. Its speeds come second by second from a
trace of 356 of the same VMs. They differ fourfold in memory bandwidth, mostly in a lasting way.

## The costs

| cost | value | from |
|---|---|---|
| trigger; aggregate and coding | 170 ns; 24.5 ns | the run's `step` times over its counts, less 5% for the mean machine being slower than the median |
| a record; a halo | 2.4 bytes a cell; 16 | the run's byte counts |
| a link | 75 MB/s | the raw commit floor on those machines |
| a byte at each end; a message | 6.5 ns; 100 us | **fitted.** The floor gives 6.9 ns with the disk |
| share of time that follows memory speed | jobs 0.5, traffic 0.75 | **fitted** |
| a new connection | 30 ms, one at a time | **fitted.** Those VMs make a tunnel on first use |
| sorting, searching, planning, the client, the disk | see `costs.rs` | **fitted**, roughly |

Our first guesses, with no time for connections and memory shares of 0.4 and 0.55, gave 76 to 79 s and a first
iteration of 8 s. One round of changes gave what follows.

## Against real runs

`make scale ARGS="--nodes 357 --scenario forecast-day --seed 2 --measured-costs"` at ea88b68, which still has the
policies of 0d2d0f4 (and no `make` verb: run `stratus-scale`). The costs were fitted on one cycle of seed 1.

| | real | simulated | error |
|---|---|---|---|
| the five cycles, s | 99, 92, 102, 93, 90 | 88, 93, 102, 104, 102 | |
| the slowest cycle, s | 102.2 | 104.1 | +2% |
| its ingest, s | 12.6 | 17.0 | **+35%** |
| its first iteration, s | 12.6 | 10.8 | -14% |
| its other 49, s | 77.0 | 76.3 | -1% |
| mean node: steps, s | 17.2 | 16.9 | -2% |
| mean node: computing, s | 33.9 | 29.0 | -15% |
| mean node: all waits, s | 52.3 | 57.0 | +9% |
| of which for halos, s | 12.3 | 20.7 | **+69%** |
| of which for copies, s | 11.5 | 11.3 | -2% |
| of which for the commit, s | 28.5 | 24.9 | -13% |
| mean node: a write under way, s | 9.2 | 13.7 | **+48%** |
| copies, GB | 290 | 282 | -3% |
| halos, GB | 133 | 126 | -5% |
| busiest node's steps over the mean | 1.44 | 1.45 | 0% |
| median read, s | 0.17 | 0.13 | -25% |
| slowest 1% of reads, s | 1.2 | 2.8 | **+134%** |

Four parts are well out. Ingest took 14.4 s with seed 1: it depends on the slowest of 16 clients' machines. Reads and
halos probably suffer from our queue of connections, in which a read waits behind a hundred requests for rows. So do
not believe the simulator's slowest reads on a large cluster.

On 16 machines, before the fit (ed19c67, one seed), against [journals 4](004-when-to-take-over.md) and
[76](076-what-to-believe.md) and a run on 24:

| | real | simulated |
|---|---|---|
| a calm cycle | 48 to 52 s | 46 s |
| a slow node | +9% | +16% |
| a slow disk | +3 to 18% | +15% |
| a slow link | +15 to 33% | +83% (links could not yet be measured) |
| a long pause | 3.5 iterations | 11.5 |
| both holders of a block lost | +73 s | +64 s |

With the old costs, a perfect scheduler would take 49 to 52 s where the real one took about 100. That figure keeps the
ingest as it was, and spreads all later work evenly over the cores.

## It is not as cheap as we wanted

We hoped for seconds at 400 nodes. On a busy 32-core Xeon VM a cycle takes 4 s of one core at 16 nodes, 13 s at 64 and
200 to 300 s at 400. Four fifths of that is the protocol itself, which handles 450,000 steps and as many copies. Its
profile is flat, apart from two things that real nodes also paid for, and that are fixed:

- The ledger's checksum called `memcpy` for every number of every kept plan: a fifth of the time.
- Every node walked all the members twice for each block of a new anchor, in a scan that took a tenth.

Nodes now advance together every 4 ms, on several threads, and the figures do not depend on how many. With 6 threads
that halved the wall time at a load average of 40, and gained nothing at 80. We have not timed it on an idle machine.

## Bounds that were loosened, and restored

A review of the history of `crates/simulator/tests/scale.rs` found changes that made it less strict, although nothing
showed that the test was wrong.

| Commit | Change | Now |
|---|---|---|
| 5865a16 | A wider margin raised the long pause's bound from 39 to 42 s. | 39 s again. Seed 1 takes 33.6 s. |
| 5865a16 | It raised the rotating pause's bound from 55 to 66 s. | 55 s again. Seed 1 takes 48.7 s. |
| ab0b5e7 | The bound on the slowest reads rose from 4.0 to 5.5 s. | 4.0 s for the day, 1.4 s for its first cycle. |
| cc026b1, 5865a16 | The 400-node day was cut from five cycles to one, to save time. | `make soak` runs all five. |
| 58bc109 | Bounds in seconds replaced bounds in iterations, which loosened the slow disk's and link's. | Both are below the first bounds. |

The later cycles matter: they were the slowest of the first simulated day. The restored test passes: the slowest cycle
takes 57.3 s, and the slowest 1% of reads 0.61 s.

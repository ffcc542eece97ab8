# 187. Forecast days on 270 machines, and what the simulator predicted

Status: current

400 one-core VMs were asked for, and at most 281 were on offer. Two forecast days ran on 270 of them, on
a651468: `python -m bench --hosts ... --scenario forecast-day --limit skip`. Every check passed, including the
window through the first cycle.

| real load, seconds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| **the cycle** | 56.5 | **57.7** | 52.1 | 52.1 | 53.9 |
| ingest | 11.1 | 8.9 | 9.9 | 9.8 | 10.9 |
| first iteration | 3.6 | 2.8 | 2.9 | 3.0 | 2.8 |
| the other 49 | 41.9 | 46.0 | 39.3 | 39.4 | 40.2 |
| mean node: computing | 28.9 | 26.9 | 27.1 | 27.5 | 28.5 |
| mean node: waiting | 16.1 | 21.2 | 14.4 | 14.2 | 13.9 |

| full size, seconds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| **the cycle** | 75.3 | 75.2 | 72.0 | 74.0 | **75.7** |
| ingest | 12.1 | 10.9 | 12.0 | 10.9 | 11.7 |
| first iteration | 4.7 | 3.3 | 4.0 | 5.0 | 3.3 |
| the other 49 | 58.5 | 61.0 | 56.0 | 58.0 | 60.8 |
| mean node: computing | 39.4 | 38.3 | 38.1 | 38.8 | 39.2 |
| mean node: waiting | 23.3 | 25.4 | 21.4 | 23.7 | 24.2 |

On 357 machines, 0d2d0f4 took 90 to 102 s at full size. The first iteration fell from 13 s to 3 to 5 s
([prefetching](161-prefetching-a-cycle.md)), and the mean node's waiting from 43 to 52 s to 14 to 21 s at about the
same load.

## What limits it now

- **The core.** At real load a node computes, or waits for its core, for 27 to 29 s, but its steps take only 13 to
  14 s of processor time. The rest goes to the protocol thread, the disk and the tunnels.
- **Waiting**, a third of the iterations' time. The busiest node's steps took 1.2 times the mean.
- **Ingest**, 9 to 11 s, where the clients' links allow about 8.
- **One kill in five cost 10 s** in each day. At real load, two other nodes were marked slow within 7 s of it.
  We have not found why.

## The simulator

`stratus-scale --nodes 270 --scenario forecast-day --seed 5 --cycles 2`, on da3ba20, against the second real cycle:

| seconds | simulated | real |
|---|---|---|
| the cycle | 46.6 | 57.7 |
| ingest | 16.7 | 8.9 |
| the other 49 iterations | 26.0 | 46.0 |
| mean node: processor time in steps | 10.7 | 13.1 |

The total is 19% low, and its parts are further off. The present costs were scaled from small benchmarks, and
overstate what the kernel and the codec gained. They should be fitted again to these two days before the simulator
is used to choose between designs. Its figure for 400 nodes is therefore too hopeful.

## The voters

Three voters vanished on 188 machines ([journal 77](077-two-hundred-machines.md)), and voters were also the first
machines started. Here the order of the hosts was shuffled, apart from the first, with another order for each day.
No machine vanished in either. That does not explain the three.

## On 16 machines

[docs/performance.md](../docs/performance.md) has the ranges. Each run's figure:

| real load, a651468 | runs |
|---|---|
| no faults, 0d2d0f4, s | 41.9, 46.2, 43.7 |
| no faults, in turn with those, s | 31.4, 31.0, 33.8 |
| a slow node, over the calm cycle | 1.02, 0.95, 0.97, 1.22 |
| a long pause, in iterations | 1.5, 1.5, 5.3, 1.5 |
| rotating pauses, over the calm cycle | 1.68, 1.73, 1.77, 1.70 |
| both holders of a block lost, in iterations | 7, 13, 17, 21 |
| its longest gap in commits, s | 7.5, 11.0, 8.9, 9.7 |
| a disk at 5 MiB/s, two cycles, s | 40.6, 34.0 |
| a link at 60 Mbit/s, two cycles, s | 41.3, 36.2 |
| stand-in `small-batches`, acknowledged a second | 674; 0d2d0f4: 688 |

# 12400. Where the time of 0.3.0's forecast day goes

Status: current. It follows [10000](10000-the-last-days-at-full-size.md).

These are single runs of 7eddf217 at full size, on Zen 4 virtual machines whose links are tunnels that use their own cores. Every check passed.

| | cycles, s |
|---|---|
| a forecast day on 50 machines of 8 cores | 31.4, **36.4**, 30.4, 32.5, 31.8 |
| the same machines: a calm cycle, and two that each lose a rack of ten | 26.7; 36.8, 48.3 |
| three cycles of a forecast day on 400 machines of one core | 65.3, 72.6, **74.4** |

The limit on the 50 is 12 s, as [8000](8000-where-a-full-cycles-time-goes.md) counts it: 2.0 for ingest, 6.5 for the arithmetic in C, and 3.6 for second copies. The 400 have as many cores, and dearer bytes.

## The slowest cycle on 50 machines

A typical batch took 0.58 s, and the slowest 1% 2.12 s. A typical read took 0.12 s, and the slowest 1% 0.68 s.

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 3.4 | 4.6 | 4.9 | 31% | 17% | 151 | 159 |  |  |  |  |  |
| iteration 1 | 6.1 | 6.4 | 6.8 | 74% | 9% | 57 | 736 | 81% | 3% | 0% | 0% | 0% |
| 2 to 25 | 23.7 | 23.9 | 24.1 | 54% | 11% | 41 | 136 | 66% | 8% | 2% | 0% | 14% |
| 26 to 50 | 36.0 | 36.2 | 36.4 | 63% | 6% | 31 | 176 | 78% | 5% | 1% | 0% | 5% |

A stalled disk cost it 3.3 s, a machine that its host starved 1.6 s, and three nodes that waited for the rows of dense blocks, which a relief had given them, 1.1 s.
Over the day, stalled disks left the nodes idle for 1.5, 3.3, 0, 4.4 and 5.2 s.

## The slowest cycle on 400 machines

A typical batch took 1.31 s, and the slowest 1% 4.04 s. A typical read took 0.52 s, and the slowest 1% 3.2 s.

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 7.0 | 11.1 | 13.5 | 29% | 17% | 12 | 8 |  |  |  |  |  |
| iteration 1 | 15.6 | 16.2 | 17.4 | 71% | 24% | 18 | 63 | 67% | 19% | 0% | 0% | 0% |
| 2 to 25 | 42.3 | 43.2 | 48.2 | 63% | 23% | 13 | 19 | 53% | 40% | 3% | 0% | 3% |
| 26 to 50 | 73.1 | 73.4 | 73.9 | 65% | 24% | 13 | 17 | 59% | 30% | 2% | 0% | 7% |

No node was last in over six iterations. Each cycle was worse than the one before.

| cycle | on the wire, GB | of which rows | cells with twins | moved, in whole states | declared late |
|---|---|---|---|---|---|
| 1 | 208 | 79 | 99% | 0.69 | 2 |
| 2 | 305 | 76 | 83% | 1.47 | 6 |
| 3 | 353 | 79 | 70% | 1.61 | 25 |

## All the machines' processor time, from the end of ingest

| | s | steps | the nodes' other work | outside the nodes, mostly tunnels | taken by the hosts | idle |
|---|---|---|---|---|---|---|
| 50, calm | 22.0 | 67% | 9% | 5% | 9% | 10% |
| 50, the day's slowest cycle | 31.5 | 45% | 7% | 6% | 9% | 33% |
| 50, the second lost rack | 43.1 | 35% | 7% | 8% | 8% | 43% |
| 400, the first cycle | 49.5 | 27% | 10% | 31% | 12% | 21% |
| 400, the third | 60.9 | 18% | 8% | 37% | 13% | 24% |

## The questions that only many machines can answer

1. A hundred machines of one core kept their twins and did not drift, so only 400 can show whether the churn has ended, and how much relief pays there.
2. Twelve machines seldom have a stalled disk, and fifty always do. Is a stall now hidden, and what does each coding flush and cost at the real load?
3. What do the final build and 0.3.0 take, in turn on the same 50 machines?

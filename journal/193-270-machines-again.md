# 193. Forecast days on 270 machines again: 42 s at real load, and 64 s at full size

Status: current

Two forecast days ran on 270 one-core AMD EPYC VMs, on e9d5464:
`python -m bench --hosts ... --scenario forecast-day --limit skip`, with `--size real-load` and `--size full`.
Every check passed, including the window through the first cycle. No read failed. We did not try 400 machines, because
starting the last 237 had taken nine minutes. 0f04562 was not run in turn; its figures are those of
[journal 187](187-270-machines.md), on other machines of the same kind.

| real load, seconds | 1 | 2 | 3 | 4 | 5 | journal 187 |
|---|---|---|---|---|---|---|
| **the cycle** | 41.1 | **42.3** | 39.4 | 38.4 | 41.4 | 52.1 to 57.7 |
| ingest | 10.0 | 8.0 | 7.8 | 8.6 | 8.7 | 8.9 to 11.1 |
| first iteration | 2.5 | 2.9 | 2.9 | 2.8 | 3.0 | 2.8 to 3.6 |
| the other 49 | 28.6 | 31.4 | 28.7 | 27.0 | 29.8 | 39.3 to 46.0 |
| mean node: processor time in steps | 8.6 | 8.2 | 8.1 | 8.0 | 7.9 | 13 to 14 |
| mean node: computing | 18.2 | 16.4 | 17.1 | 16.6 | 16.1 | 26.9 to 28.9 |
| mean node: waiting | 12.8 | 17.6 | 14.3 | 12.9 | 16.4 | 13.9 to 21.2 |

| full size, seconds | 1 | 2 | 3 | 4 | 5 | journal 187 |
|---|---|---|---|---|---|---|
| **the cycle** | 63.2 | 62.1 | 57.6 | **64.0** | 62.5 | 72.0 to 75.7 |
| ingest | 11.5 | 10.5 | 10.0 | 10.2 | 9.8 | 10.9 to 12.1 |
| first iteration | 3.7 | 4.4 | 3.9 | 4.9 | 3.6 | 3.3 to 5.0 |
| the other 49 | 47.9 | 47.2 | 43.7 | 49.0 | 49.1 | 56.0 to 61.0 |
| mean node: computing | 25.1 | 24.5 | 24.0 | 25.5 | 25.2 | 38.1 to 39.4 |
| mean node: waiting | 26.2 | 26.7 | 23.3 | 27.9 | 27.2 | 21.4 to 25.4 |

**The target of 40 s is missed by 2.3 s at real load**, which is the load that each of 400 machines would carry. On 400
there would be half as many observations again for the same 16 clients, so ingest would take about 2 s longer.

## What limits it now

- **Waiting is half of the iterations' time, and did not fall.** In the slowest cycle at real load, 12.7 s of the 17.6 were
  for halos. The busiest node's steps took only 1.23 times the mean over the cycle, so the cause is probably the node that is
  slowest in each iteration. Letting any partner take a step was the planned remedy, and it lost on 16 machines
  ([271](271-who-takes-a-backup-step.md)). It has not been tried at this size, where there is more idle time to pay for it.
- **The leader is no longer a limit.** With [relays](280-relays.md) it used 0.32 to 0.41 of its core.
- **Ingest** is 8 to 10 s, about what the clients' links allow.
- **The kill costs little.** At real load the longest gap between commits was 1.6 s. In journal 187, one kill in five
  cost 10 s.

**A wrong guess.** We expected faster steps to shorten waiting in proportion. At full size computing fell by 14 s and
waiting rose by 3 s.

## On one machine

`python -m bench --nodes N --cores C --check windows` on a quiet 32-core AMD EPYC with AVX2, old and new in turn.

| | 0f04562 | 9caee10 |
|---|---|---|
| 8 nodes on 8 cores: a cycle, s | 12.0, 12.0, 10.8 | 9.1, 8.1, 8.0 |
| its processor time over the limit | 4.57, 4.85, 4.20 | 3.25, 3.27, 3.04 |
| the cycle over the rival | 1.84, 2.01, 1.89 | 1.60, 1.49, 1.57 |
| 16 nodes on 32 cores: a cycle, s | 5.0, 4.9, 5.1 | 4.0, 4.1, 3.9 |
| the cycle over the rival | 1.60, 1.66, 1.33 | 1.35, 1.25, 1.32 |

# 141. What else limits a cycle on 400 nodes

Status: current

**Problem.** With the kernel and the codec about to get faster, we wanted to know what would limit the cycle next. All
figures here are [simulated](140-the-full-size-simulator.md). "Faster costs" were a guess at that gain:
`--cost trigger_ns=90 --cost cell_ns=16 --cost halo_bytes=3 --cost record_bytes=[16,6,3,1.6,1.4]`.

## Lasting differences in speed are most of the gap

| 64 nodes, faster costs, the second calm cycle | seconds | a perfect scheduler | busiest core over the mean |
|---|---|---|---|
| recorded machines | 45.4 | 29.0 | 1.53 |
| `--equal-machines` | 31.9 | 28.0 | 1.11 |

Half of a core's time is traffic, so a slow machine needs fewer bytes as well as less arithmetic.

## The window was two or three iterations

The window had 256 MiB a node, and a share at real load is 80 MB or more.

| 64 nodes, the costs of 0d2d0f4 | window 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| calm, mean of 2 cycles, s | 62.3 | 60.0 | 56.3 | | 57.0 |
| forecast day, mean of 3 cycles of 2 seeds, s | 79.9 | 74.5 | | 74.4 | |

Single cycles of a forecast day ranged from 60 to 97 s, so this is weak evidence, and
[journal 77](077-two-hundred-machines.md) saw no gain on real machines. No window absorbs a machine that is always slow.
We chose 448 MiB (5b9bf1b), which is five at real load, for two reasons. Two was the worst in both rows, and was what
357 machines got. And a node keeps five past states for the codec in any case. Full size on 40 machines keeps its window
of two. The peak memory of real nodes was not measured with this change.

## The leader is close to a limit

**A wrong guess:** from 64 nodes, where it used a quarter of a core, we concluded that the leader did not matter.

| 400 equal machines, faster costs, calm | cycle, s | ingest, s | leader's core |
|---|---|---|---|
| a median leader | 40.8 | 15.0 | 75% |
| a leader that is half as fast at traffic (a local edit) | 61.4 | 27.5 | 84% |

At 0.35 s an iteration it answers 3,300 calls a second: 2,000 for the log, 1,150 reports, and the readers' leases. Each
node hears two pressing entries an iteration, one to start it and one to commit it. The slowest recorded machines are
about half as fast, and nothing keeps them from leading. Its plans were the other cost, which
[journal 142](142-plans-as-differences.md) removes.

## What did not matter much

- **Commit latency.** On equal machines the mean node waited for commits for 0.6 s of a 41 s cycle.
- **Readers and the day's faults** together took that cycle to 44.8 s, of which about 3 s followed the lost disk.
- **The anchor.** Its whole records add about 1 s to the last iteration. Its third copies are 90 MB a node, made after
  the cycle; we did not separate what they cost the next one.

## With the present kernel, codec, prefetching and health code

`Costs::PRESENT` scales the measured times by what a Xeon gained (0.67 for the trigger, 0.8 for a cell), and takes its
bytes from the codec's measurements. These runs were made just before 557741a, with seed 1 and recorded machines. Their
senders did not yet hedge.

| | 400 nodes, two cycles of a forecast day | 1,000 nodes, calm |
|---|---|---|
| the slowest cycle, s | 63.0 | 51.0 |
| ingest, s | 18.6 | 14.3 |
| first iteration, s | 5.8 | 14.6 |
| the other 49, s | 38.6 | 22.1 |
| a perfect scheduler, s | 39.3 | 23.8 |
| mean core idle | 51% | 66% |
| leader's core | 87% | 94% |

At 400 nodes no corrected plan came for the first 25 iterations, though over a hundred speeds had changed. At 1,000 the
leader is saturated, and 31 healthy nodes were taken for slow during the first iteration.

## What is left

- Ingest and the first iteration are over a third of a cycle. We do not know why ingest follows the leader's speed so
  closely. It holds copies of parcels, and the model serves those only when its core has nothing else to do.
- Let a fast voter lead, or halve the leader's calls by starting an iteration in the entry that commits an earlier one.

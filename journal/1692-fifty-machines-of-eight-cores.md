# 1692. The full forecast on fifty machines of eight cores

Status: current

## The question

Six machines cannot show what limits the full job. There, 16 clients each send twice as many rows, one leader plans for 50 nodes,
and a slow and a lost node take 4% of the cores instead of a third. Is a forecast day right at that size, and where does its time go?

## One run of 0b3f05df

    python -m bench --hosts ... --size full --scenario forecast-day --limit skip

The machines were VMs like those of [1690](1690-six-machines-of-eight-cores.md). Every check passed, including the window through the first cycle.
**The slowest cycle took 52 s, against a target of 25.**

| seconds | cycle 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| the cycle | 46.7 | 40.9 | 47.0 | 46.7 | **52.2** |
| ingest | 15.6 | 10.8 | 11.3 | 12.6 | 12.9 |
| iterations 25 to 28, around the lost node | 7.1 | 5.8 | 6.9 | 5.2 | 12.9 |
| the median iteration | 0.38 | 0.36 | 0.56 | 0.60 | 0.50 |
| mean node: computing | 18.6 | 16.9 | 17.3 | 16.9 | 16.5 |
| mean node: waiting for others' commits | 7.6 | 6.2 | 10.2 | 7.7 | 12.3 |
| GB flushed | 426 | 432 | 571 | 576 | 582 |

The slowest 1% of 9,338 reads took 0.71 s, and none failed. Only the slowed and the destroyed nodes were judged, the voters never changed,
and 96% of the blocks had twins in every plan. Making and loading the state took 91 s.

## What is in the way, largest first

1. **Computing, 17 s.** A node spends about 100 processor seconds in steps, a third of it on triggers. Twins pay for every calm cell twice.
2. **Ingest, 11 to 16 s.** A client's 500 MB of coded rows would take its link 2 s.
3. **The lost node, 4 to 11 s.** It falls on an anchor.
4. **Later cycles are slower.** From the third on, a third more is flushed, and a node has reached 25 of its 27 GB.
   Shorter chains on fuller disks, or shorter histories in fuller memory, would both do that. We have not found which it is.

# 46. The baseline

Status: current

The tag `baseline` is **550ae3b**, the first commit at which `make bench` ran the whole job. Its plan
is static: blocks are dealt out by cells, whatever the observations.

Stand-in size, `calm`, one run each, with every bit checked. The 32-core Xeon VM was **very busy**
(load average 60 to 110), so the times are upper bounds, and the counts are what to trust. To compare a
later commit, time both again on one quiet machine.

| | 16 nodes | 200 nodes |
|---|---|---|
| seed | 790521367 | 858768133 |
| cycle | 37.0 s | 24.0 s |
| commit floor (on 200, timed just after the run) | 15.3 s | 16.1 s |
| cycle over the limit | 2.4 | 1.5 |
| ingest; first iteration; median iteration | 0.5; 1.3; 0.67 s | 0.7; 2.3; 0.44 s |
| busiest node's arithmetic, over the mean | 7.0 | 17.4 |
| busiest node's flushed bytes, over the mean | 1.12 | 1.50 |
| halo bytes an iteration (input: 96 MB; a naive shuffle: 12,000 MB) | 27 MB | 137 MB |
| flushed in the cycle (two raw copies: 32.3 GB) | 9.0 GB | 10.4 GB |
| migrated, in whole states | 1.7 | 3.9 |
| nodes declared late; dead | 1; 0 | 8; 0 |
| largest node's memory, idle; at its peak | 25; 454 MB | 32; 144 MB |

```sh
git checkout baseline && make bench ARGS="--nodes 16 --size stand-in --scenario calm"
```

**What it says.** We expected flushing to be the bottleneck. With blocks coded it was not: on 16 nodes
the mean node had a write under way for 2.8 s of the 37, and waited for 25, while the node under the
storm used 46 s of processor time on its two threads. That is also why 200 nodes beat 16: the storm
falls on more of them. Balance had to come first.

## On an idle machine

The same commit on an idle 32-core AMD EPYC VM, three runs each, with the window checks. The floor for 16
processes was 9.7 s, and `single.py` took 123 s.

| | cycle | over the limit | busiest node's arithmetic, over the mean | halo bytes an iteration |
|---|---|---|---|---|
| 16 nodes | 22.5, 31.7, 27.7 s | 2.3 to 3.3 | 4.6 to 7.4 | 27 MB |
| 200 nodes | 20.0, 20.7, 18.2 s | | 19 to 21 | 137 MB |

# 1499. What the merge and the new rules cost the main job

Status: current

The merge brought slack, trials and pacing, and the new rules brought seven voters and TLS on loopback. Either could have slowed a cycle.

We timed bce1a305 and 0076c8cc in turn on an otherwise idle 32-core AMD EPYC VM, with a new seed each time. Every answer was right.

    python -m bench --nodes 16 --size stand-in --scenario SCENARIO --limit skip --check windows

| slowest cycle, s | bce1a305 | 0076c8cc |
|---|---|---|
| calm | 4.51, 3.71, 3.47 | 4.28, 3.37, 3.56 |
| forecast day | 5.55, 5.51, 4.88 | 5.39, 5.58, 4.71 |

The differences are within the drift of the host, which took less of the processors in each later pair. The changes were not timed one by one.
bce1a305 was itself up to 13% slower than 0.2.0 ([840](bugs/840-what-the-fixes-cost.md)).

## With racks

A repeat on 647f2bb0 took over twice as long as that comparison, and its figures were lost. We do not know why it was slow.
We then compared e8a45c21, whose nodes are the same, with forecast days of three cycles. Every answer was right, and no run was slow to start or end.

| slowest cycle, s | bce1a305 | e8a45c21 |
|---|---|---|
| calm | 3.73, 3.53, 5.60 | 3.70, 3.69, 4.01 |
| forecast day | 5.24, 4.76, 5.45 | 4.64, 4.60, 4.94 |

# 1265. Attacks on the last memory fixes, and the checks after them

Status: current

Area: memory

The reviewer wrote none of these fixes. No attack gave a wrong answer or a deadlock.

| fix | attack on real processes | result |
|---|---|---|
| 1061 | two batches of 24 MB in a row, on nodes of 256 MiB | both taken, 202 MiB |
| 1061 | such a batch of a forecast, beside an endless run | refused throughout: [1264](1264-a-large-batch-beside-an-endless-run.md) |
| 1063 | six readers of three old commits, on full disks | right bits, but other reads waited: [1262](1262-computed-reads-filled-the-share-for-requests.md) |
| 1092 | twelve runs of one user lose a node, with room for one run's new blocks | with [1260](1260-two-runs-took-the-same-last-room.md), all adopted 24 blocks, eleven went back to 8, and all finished within the quota |
| 1145 | eight or more readers of random windows beside a large run | right bits, but up to 141 MiB: [1261](1261-several-windows-beside-a-large-run.md) |
| 1148 | tens of thousands of batches of one row | past 128 MiB: [1263](1263-many-small-batches-pass-a-nodes-memory.md) |
| 1149, 1147 | four of the largest batches, two of them crowded, with a holder killed in each iteration; then old commits are read | right bits, 108 of 128 MiB |

1060, 1062, 1064, 1143 and 1146 were read, and no sequence was found to stage. 1146 was active in every attack.

## The checks

They ran with 1260 to 1262, on a shared machine with a load of up to 470 on 32 cores.

| check | result |
|---|---|
| the main job, at the real load on 8 nodes | right, with 438 of 475 MB |
| the stand-in on 1,000 nodes | **no result**: it was still loading its state at a time limit of 7 minutes |
| the recorder's memory profile | **11 of 20 runs**, six on 3 nodes and five on 5, before the time ran out. P60 was kept in all |

**Two of those runs broke a promise about time**, both on 3 nodes.
In seed 13720308 a run was one iteration short after two minutes (P25, P59). It had been admitted and was computing. In seed 35355615 a tag got 503 for two minutes after flipped bits (P25).
[1266](1266-two-audits-that-ran-out-of-time.md) explains both.

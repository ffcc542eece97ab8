# 360. Why the disks grew: the benchmark's retention, and files that kept their greatest size

Status: current

**Problem.** With 1,000 nodes the disks held 14 GB after 4 calm cycles and 26 GB after 16 ([281](281-a-thousand-nodes-with-fewer-plans.md)).

**How we found it.** After each cycle we compared the sum of the nodes' `stored_bytes` with the size of their files. The scale
model has 110 nodes on 4 cores, and a ninth of the stand-in. Its live records grew by 128 MB a cycle, which is three copies of one
anchor and of one cycle's batches. So nothing expired.

**Cause 1.** The benchmark passed `retention=None` unless `--retention` was given. That once chose the default, and since 0e9c24e it
means for ever. The engine did as it was told. The benchmark now uses the default, as its help says.

**Cause 2.** A file shrank only after a round of scrubbing, and only to twice its peak plus 16 MiB. A batch of 10 MB more than doubles
a small node's contents, and each cycle's batches reach other nodes, so the total kept rising. Now a file shrinks each time as many
pages have been released as were in use, to that period's peak plus an eighth and 1 MiB. The period follows the work and not the clock,
so a file does not shrink and grow again between cycles that are far apart.

| GB, live records / files, one run each | cycle 5 | 10 | 14 | 20 |
|---|---|---|---|---|
| 110 nodes, before, with batches a ninth of the size | 1.37 / 1.77 | 1.77 / 2.28 | 2.29 / 2.80 | |
| 1,000 nodes, default retention, and the first rule below | 7.3 / 11.6 | 5.2 / 14.5 | 7.3 / 15.9 | |
| 110 nodes, both fixes | 1.09 / 1.69 | 1.10 / 1.79 | 1.10 / 1.82 | 1.10 / 1.94 |

**The first rule failed.** It shrank a file after a whole file's worth of writes, to the peak plus a third. A large file with small
contents then waited ten cycles, and the slack let most files grow.

**What is left.** The live records are flat, but the files of the last row still grew by 15% in 15 cycles. The sampled peak of the
live records rose by 11% in the same cycles. Only a file's end can be returned, so an anchor that was written at the peak holds the end
for three cycles. The final rule has not been run for 20 cycles on 1,000 nodes.

**Wrong guess:** fragmentation, or pages that the store had leaked. Nobody had compared the files with the live bytes.

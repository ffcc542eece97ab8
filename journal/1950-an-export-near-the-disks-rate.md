# 1950. An export goes before the third copy, and mostly without the GIL

Status: partly taken, as [9503](9503-three-shelved-changes.md) says.

**Problem.** From a cut-off to a readable analysis may take 1.1 times the iterations alone. They take 2.5 s, so the export of 322 MB has 0.25 s. It took 0.5.

**The floor.** The export is 286 MB, and the disk writes about 2 GB/s, so it needs 0.14 s. The lease and the first chunk come 0.05 s before that, and the seal 0.02 s after.

## What each change gained

`python -m bench.service cycle --nodes 4 --shares 4`, on 32 cores. Each row adds to the one before, but for those that lost. The rows are from different VMs, whose
hosts had other load in all but the first three. So small differences mean nothing, and no change was timed alone.

| | from the commit to the export, s |
|---|---|
| before | 0.49 to 0.56 |
| documents are made directly, beside the chunks, and so is the list of inputs | 0.37 |
| lost: 12 threads in place of 32 (f4576730) | 0.43 to 0.46 |
| the anchor's third copy waits; documents are flushed together | 0.37 to 0.48, and twice over 1 |
| chunks are compressed, summed and written in the extension | 0.45 to 0.59, on a very busy host |
| lost: `WINDOW_BYTES` of 16 MiB | 0.27 to 0.39 |
| two chunks for each read; requests reuse threads | 0.41 to 0.47 |
| **chunks are compressed where they were received; the service keeps its buffers** | 0.26 to 0.39 |

- **The third copy** of an anchor begins at the commit too. It reads 250 MB and writes as much, which is 0.25 s of this disk. It now waits while bulk reads follow each other, for 0.5 s at most.
  That is only if the forecast's newest commit has both its copies and an older anchor, and the node has nothing else to repair. It showed no gain when it was made, since the client was then the limit.
- **The client** finished one chunk every 4 to 5 ms, with 16 threads or 32, and documents that need 10 ms took 280. That points to the GIL. Halving the requests helped.
- **Larger chunks** lost because they would change every export, and double the memory of a small client. Two chunks for each read first gained nothing. Each was copied, which doubled the new pages.
- The service holds 320 MB for this on 32 cores, and 40 MB on 8.

**Result: missed.** Leaving out the first cycle of two runs, the ratios were 1.08, 1.14, 1.12, 1.17, 1.13, 1.12, 0.82 and 1.03. The iterations alone varied from 2.7 to 3.7 s.
About 0.09 s remain above the floor. Making the requests in the extension is the next step.

## A whole state

`python -m bench.bulk --gb 4` without its assignment, on one VM, at 7613f4db:

| | read, s | export, s | an export's memory, MB |
|---|---|---|---|
| 0.2.0, once | 4.1 | 7.1 | 446 |
| now | 3.1, 2.4, 1.9 | 2.3, 2.3, 2.2 | 785 to 830 |

The disk alone needs about 1.8 s for that export, which is also the target of a quarter. The last row of the first table removes one of its buffers, and was not measured here.
A read now visits the nodes in turn, and touches its result first, so that no two threads clear one huge page. Against the earlier 2.5 s that shows no gain.

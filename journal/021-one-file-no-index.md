# 21. The store: one file, overwritten in place, with no index

Status: current, but its buffered writes were replaced by 170

**Problem.** Each node flushes a group of records every iteration and releases them a few iterations
later. Overwriting space that a file already has was measured at 1.5 to 2.2 times the speed of new
files. A log-structured or copy-on-write store would write the bytes twice, or flush twice.

**Choice.** One file of 4 KiB pages. Each record describes itself, so a group is durable after one
flush, a release does no I/O, and there is no index for a torn write or a flipped bit to spoil. The
price is that opening reads the whole file (0.4 s for 480 MB). A restarted node has to verify its
holdings before it claims them, so that reading was owed anyway.

- A header starts with a secret that never leaves the disk, and its checksum is seeded by its page.
  No client's bytes can pose as a record, nor can a copy of a page that lands elsewhere.
- A record is cut into pieces wherever free space ends. So a large record fits a riddled file, and
  the file stays within a quarter of its contents' peak under random churn (a test).
- A failed flush on Linux leaves pages that read back and will never be written. Its group is
  abandoned, and opening a file flushes it and empties its cache before believing anything in it.

## Direct or buffered writes

`cargo run --release -p stratus-store --example churn -- FOLDER PROCESSES MEGABYTES`, on a busy
32-core Xeon VM with ext4 on a virtual disk. Seconds an iteration, three runs of each, alternating.

| processes, MB an iteration | direct | buffered | CPU s for the run: direct | buffered |
|---|---|---|---|---|
| 1, 160 | 0.13 - 0.16 | 0.12 - 0.14 | 1.1 - 1.3 | 2.5 - 2.6 |
| 16, 645 | 0.45 - 0.48 | **0.22 - 0.26** | 6.4 - 6.7 | 11.1 - 12.5 |
| 1,000, 645 | 0.33 - 0.48 | 0.33 - 0.43 | 20 - 23 | 28 - 29 |

The commit floor, run between the rounds with 16 processes, was 0.26 - 0.27.

The guess was that direct writes would win, since they skip a copy. They do save about 0.35 ns of
CPU a byte. But a blocking direct write keeps one request in flight, where a flush of the page cache
hands the device the whole group. Huge pages for the buffer closed only part of the gap (0.33
against 0.43). Flushing is the bottleneck, so writes are buffered; commit c535403 removed the other
way. Only the scrubber bypasses the cache, since a cached page would hide rot.

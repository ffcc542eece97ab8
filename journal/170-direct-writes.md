# 170. Direct writes win, if the buffer is in huge pages

Status: current

**Problem.** On 3 nodes, each node's writer thread used 3 s of processor time in a stand-in cycle, mostly to
fill the page cache with records that nobody reads. [Journal 21](021-one-file-no-index.md) had rejected
direct writes as half as fast, and blamed having one request in flight.

**Measurements.** `cargo run --release -p stratus-store --example churn -- FOLDER PROCESSES 80`, on a busy
32-core Xeon VM with ext4 on a virtual disk. "Growing" is the same with no releases, as in a first cycle.
Milliseconds an iteration, in one or two runs; processor seconds are for the whole of the growing run.

| 3 processes | reused | growing | processor s |
|---|---|---|---|
| buffered | 49 to 57 | 78 to 115 | 2.6 to 4.0 |
| direct | 52 | 62 | 0.9 |
| direct, 4 threads, space allocated first | 60 | 62 | 1.0 |
| **direct, huge pages** | **34 to 36** | **35 to 40** | **0.5** |
| direct, huge pages, 4 threads | 37 to 39 | 39 to 41 | 1.0 to 1.1 |
| direct, huge pages, writes of 1 MB instead of 4 | 36 to 39 | 47 | 0.8 |

| 16 processes | reused | growing | processor s |
|---|---|---|---|
| buffered | 30 to 45 | 45 to 54 | 1.6 to 3.2 |
| direct | 59 | 60 | 0.9 |
| direct, 4 threads, space allocated first | 62 | 60 | 1.0 |
| **direct, huge pages** | **37 to 38** | **39 to 40** | **0.6** |

**The wrong guess** was journal 21's, and we repeated it: more requests in flight changed nothing. The
likely cost is the number of separate ranges of memory in a request, since the page cache also hands the
device large contiguous ones. Commit 0bf2636 has the threads, and the next removes them.

**Costs.**

- Every read of a record now goes to the device. Reads must be direct too: a cached read that raced with
  the reuse of its pages could leave old bytes in the cache, and a sound record would then look damaged.
- Where transparent huge pages are switched off, expect the "direct" rows.
- A group under 256 KB uses ordinary pages, so that a thousand small nodes do not take 2 MB each.
- A file system that refuses direct I/O gets buffered I/O, as before.

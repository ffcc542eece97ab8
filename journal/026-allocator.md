# 26. jemalloc, in one arena, without huge pages

Status: current

## The problem

A block is allocated on a step thread, sent by the driver and freed by whichever lets go last, every
iteration. An idle node may take 30 MB, a loaded one 1 GiB, and memory has to stay flat. So the
allocator is judged on three things: its peak, its page faults, and what it costs when idle.

## What was tried

The stand-in storm on a local cluster, on a 32-core Xeon VM that was very busy (load 40 to 210). Wall
times there mean nothing, and CPU times differed by less than they did between runs; memory and
faults are reliable. Figures are from `/proc`, summed over the nodes, one run each. Commit 3635da2
has all three allocators as cargo features.

| 16 nodes, 30 iterations | sum of peaks | largest peak | page faults | idle node |
|---|---|---|---|---|
| glibc | 4.4 GB | 295 MB | 1.15 M | 18.7 MB |
| glibc, never trimming, no `mmap` under 32 MiB | 4.5 GB | 332 MB | 0.94 M | 18.9 MB |
| mimalloc | 4.1 GB | 295 MB | 1.90 M | 19.2 MB |
| mimalloc, purging after 10 s | 4.7 GB | 327 MB | 1.18 M | 19.2 MB |
| **jemalloc, one arena, purging over 30 s** | **3.4 GB** | **229 MB** | 1.19 M | 19.6 MB |
| the same with huge pages | 3.7 GB | 263 MB | 0.06 M | 22.7 MB |

On 200 nodes the sums of peaks were 13.0 GB (glibc), 17.5 GB (mimalloc, 10 s) and 12.1 GB (jemalloc).
With its default of huge pages, mimalloc made an idle node 30.7 MB.

jemalloc won on memory: with one arena, what any thread frees serves every other. It also gives memory
back unasked. Four nodes at real load peaked at 2.4 GB together, and held 0.77 GB after 45 s of rest.

## Wrong guesses

- **That page faults would decide it.** Huge pages removed 95% of them and saved nothing. Run side by
  side on 16 nodes, with and without, user and system time were 54 + 12 s and 56 + 9 s. Most faults
  are first touches, and a huge page has to be zeroed too.
- **That mimalloc would be the natural choice**, as the one that is simplest to build. Its heaps belong
  to threads, which suits this pattern badly.

# 148. Copies, prefetching and page faults in a step

Status: replaced by 250

**Problem.** Copying took 8 of a stand-in cycle's core-seconds, staging rows 4, delivering totals 3 and
page faults 2 to 6. The guess was that most of that could be removed by making fewer copies. It could
not: a step reads the old state from memory once and writes the new state once, and the copies are where
it waits for that memory.

## Kept (b00d896)

- **Rows are staged in runs.** Each cell had its own `memcpy`, two divisions, and three loops whose
  lengths cannot be predicted. Now a call's rows are copied together, and one loop remains.
- **The new cells' memory is prefetched** just before the aggregate, which waits on its divisions.

`cargo run --release -p stratus-kernel --example speed`, nanoseconds a cell, measured as in
[147](147-interpolating-in-the-host.md). The last column is a new case: a whole stand-in grid.

| | storm, 46^3 | calm | no observations | calm, from memory |
|---|---|---|---|---|
| before | 1,130 | 15.7 | 7.5 | 18.7 |
| after | 1,124 | **14.2** | **7.1** | **17.5** |

## Tried, and not kept

A benchmark of the kernel has no codec competing for the cache. So these were compared inside one real
cycle of 8 nodes, in which each block took the five variants in turn, one an iteration.

| | steps, core-seconds by means | by medians |
|---|---|---|
| no prefetching | 65.6 | 59.2 |
| the new cells prefetched (kept) | 64.6 | 58.3 |
| the old state's next plane too (f6297e0) | 65.3 | 58.3 |
| the same, in patches of 128 cells | 63.8 | 58.1 |
| non-temporal stores for the new cells | 66.6 | 60.1 |

- A burst of prefetches stalls once the core's fill buffers are full. Hiding them all would need one in
  every turn of the aggregate's loop, and a module cannot address the host's memory.
- Non-temporal stores won by up to 7% in the kernel's benchmark. In a node they lose, because the codec
  and the digest read the new cells next.
- **`MADV_POPULATE_WRITE`** for each plane of output, timed alone: a fresh page took 1.6 µs in place of
  2.2, but a page that was already mapped took 1.0 in place of 0.6. Most are mapped.
- **A pool of output buffers** was not built. jemalloc already keeps freed pages for 30 s
  ([26](026-allocator.md)).

All of this was measured on a Xeon with a 260 MB third-level cache. A machine with less memory bandwidth
may rank the variants differently.

## Not built

- **Keeping the state in the sandbox** would remove both copies but not the waiting. It would also let a
  module change a state after it has been digested and shared, so no.
- **Keeping the totals in the sandbox**, so that the aggregate converts them, could save at most the 2
  core-seconds of delivery. WebAssembly converts 64-bit integers one at a time where the host does four
  or eight, so we expect under half of that.

## Observations at a border

On 8 nodes, 41% of the stand-in's observations are triggered a second time. A block of 16^3 triggers 1.95
times its own observations and takes 1.49 times as long, so such an observation costs about half of a
full one: the fold is clipped to the block, and the trigger is not. The trigger is the user's code, and
any of it may affect the cells that are kept. What remains is to have fewer borders: larger blocks in the
storm, or one step for neighbouring blocks that share a node.

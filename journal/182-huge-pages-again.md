# 182. Huge pages speed up a step, and slow down the first cycle

Status: not built

**Problem.** [Entry 26](026-allocator.md) found that huge pages saved nothing. Since then the coder reads
five earlier states, so a step streams through seven buffers, and meets a new page in each every 4 KB.

**What was built** (commit 6db6b1e, removed in the next). A wrapper round jemalloc advised huge pages for
buffers of 1 MiB or more, so an idle node had none. It withdrew the advice when a buffer was freed, so that
the operating system would not refill what jemalloc had given back.

In the benchmark of [181](181-the-profile-after-the-fold.md), a calm cell took 24.7 to 25.7 ns in place of
27.5 to 29.5. That promised 3 to 4 core-seconds a cycle.

**In real cycles.** `python -m bench --nodes 8 --cores 8 --cycles 2 --seed 1 --limit skip`, in the order
small, huge, huge, small, on a 32-core Xeon VM at a load average of 57 to 77.

| | small pages | huge pages |
|---|---|---|
| first cycle, core-seconds | 89, 86 | 97, 103 |
| first cycle, seconds | 20, 25 | 33, 35 |
| second cycle, core-seconds | 79, 86 | 91, 98 |
| the same, over the time in the module | 8.8, 8.8 | 8.6, 8.5 |
| the largest node's peak memory, MB | 422, 423 | 552, 534 |

The module's own time measures how busy the machine was, since it hardly touches the states. By that
measure a second cycle gains about 3%, which is near the noise. Two more pairs on all 32 cores had the same
core-seconds either way, within 4%, and peaks that were 4 to 15% larger.

In a first cycle, clearing huge pages took 4.7 core-seconds, at over 1 ns a byte. We suspect that the
hypervisor takes back free memory in large pieces, so that a fresh huge page also faults in the host.
That was not confirmed, and bare machines were not tried.

**Choice.** Not kept. The slowest cycle is the one that counts, and memory has a limit too.

**Wrong guess:** that the inner loop's benchmark would predict a cycle. It starts its clock once every
buffer has been touched.

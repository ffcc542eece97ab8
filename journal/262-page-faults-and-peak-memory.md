# 262. Page faults and peak memory

Status: current

All runs: 18 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load`.

**Problem.** `perf` put 9% of a first cycle in the kernel's clearing of fresh pages. A node takes 220,000 faults in its first
cycle and 105,000 in later ones, and in these VMs each costs up to 10 microseconds, which is more than computing the page's
256 cells once. Most are the five earlier states that the codec needs. The busiest node also peaked at 1.3 to 1.5 GiB.

| change | measured |
|---|---|
| Touch and free the memory for the earlier states while batches arrive (`worker/warm_memory.rs`) | faults after ingest fall from 150,000 to 75,000. That moves 0.4 to 1.0 s into ingest, when a large cluster is idle. On 18 machines the cycle is within the noise |
| Free a block's oldest state when its step ends, and not at the next pass of the cache | at most six states of a block where there were seven; the next step reuses the buffer. Steps took 8.0 to 8.1 s, after 8.3 to 8.8 |
| Four open iterations at real load, not five | with three, the peak was 990 MiB against 1,120, and the cycle was no slower. Four leaves some slack for a large cluster |
| No share above 1.35, where it was 1.5 | the peak is always on the fastest machine: 1,164 to 1,206 MiB after 1,219 to 1,339. That machine was idle for 40% of a cycle even before, so this may cost about 1% |

The warming has no test of its own, because it changes nothing that a node can observe. It runs in every simulated prefetch.

**The wide window is deleted.** From 250 members on, a run had up to 12 iterations open, and opened them in groups.
[70](070-a-thousand-nodes-again.md) saw 6 to 8% from it on 1,000 nodes in single runs, and no run on separate machines saw anything
([77](077-two-hundred-machines.md), [165](165-backup-steps.md)). The limit is now six. This was not timed again on 1,000 nodes.

**A wrong guess:** that the peak came with the anchor, whose records are ten times as large. Resident memory rises steadily
through a cycle, and the anchor adds about 50 MiB.

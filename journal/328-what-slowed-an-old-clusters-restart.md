# 328. What slowed an old cluster's restart

Status: current

**Problem.** The ageing run failed: a restart of five nodes and one iteration took 0.98 s when young and 1.29 s when old.

**A wrong guess.** [293](293-what-the-full-ageing-run-showed.md) blamed the voters' log. Compacting it at 256 KiB instead of 8 MiB
gave 0.90 s and 1.09 s. That change stays, but the run still failed.

**The cause** is the scan of the batch and commit tables, which each node begins as soon as it has joined. Five nodes that share
one disk then read 1.4 GB, and the flushes of the other joins and of the first iteration wait behind those reads.

Each row is the median of 13 restarts of a cluster with 1.4 million batches, on a virtual machine with 8 EPYC cores.

| the scan | all have joined, s | the first iteration, s |
|---|---|---|
| 8 threads, as before (two runs) | 0.91, 0.88 | 0.19, 0.11 |
| one thread (two runs) | 0.75, 0.76 | 0.18, 0.29 |
| one thread, direct reads of 256 KiB, 1 MiB or 8 MiB | 0.78, 0.79, 0.77 | 0.07, 0.33, 0.05 |
| direct reads of 1 MiB, resting for one or three times as long | 0.81, 0.76 | 0.22, 0.20 |
| **one thread, beginning a second later** | 0.76 | 0.04 |

**Decision.** The scan has one thread, and if it is larger than 16 MiB it begins a second after the node has joined.

This moves the scan's interference out of the restart, and does not remove it: iterations in the next seconds share the disk
with it. The cost is that after a restart of the whole cluster, a batch whose id must be looked up waits a second longer.

**Memory.** The next full run restarted in 0.77 s when young and 0.76 s when old, but failed on the largest node's memory: 27.7 MB
and 34.3 MB. The voters' log had hidden that difference. Most of it comes between 200,000 and 400,000 batches, when merges first fill
their window of eight pages, 2 MiB, and the store's write buffer takes a second huge page. The window is now four pages.

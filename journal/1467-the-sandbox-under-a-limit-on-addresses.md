# 1467. The sandbox under a limit on addresses

Status: current

**Problem.** Under `ulimit -v` of 16 GiB, a simulation of 9 MB failed, and the model was blamed. wasmtime reserves over 4 GiB
for each instance, so that its code needs no bounds checks, and a node has an instance for each thread and model.

**Choice.** Under any such limit an instance reserves 64 MiB, and its code checks each access. Without a limit nothing changes, since the checks cost time:
a model that only indexes an array took 1.11, 1.41 and 1.44 s of processor time with them, against 1.07, 1.12 and 1.06 s, with the same digest.

| a node that has run two models | peak of reserved addresses |
|---|---|
| 1 thread, no checks | 9.5 GiB |
| 1 thread, checks | 1.5 GiB |
| 32 threads, checks | 3.2 GiB |
| 32 threads, checks, one arena of glibc | 1.4 GiB |

**What failed.** With the checks alone, one of two runs under 2 GiB did not end. glibc had reserved 64 MiB for each thread, though
jemalloc serves nearly all allocations. And only the default of `--memory` was fitted to the limit, while `LocalCluster` always states one.
A node now has one such arena, and at most a third of the limit as its memory. Three runs under 2 GiB then ended, and one under 1 GiB.

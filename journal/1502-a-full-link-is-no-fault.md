# 1502. A full link is no fault, and a verdict can be undone

Status: current

**The problem.** On six machines of eight cores, with links of 43 to 336 MB/s, two healthy nodes were declared slow five times, always during ingest.
Each fell to a twentieth of a share and needed over 30 s to recover. A degraded voter is replaced, so votes moved too.
The leader measured a link by delay. A link that is full of batches delays as much as a broken one, and a client's bytes were not even counted.

**The rules.**

1. A link is judged by what it carries. Each node reports its machine's interface counters, which include other programs. Above 16 MB/s no delay counts against it,
   in the cumulative sum, in a trial, or as a repeated silence. A trial's slack rose from 50 to 150 ms, so that an idle link of about that speed passes too.
   A port at 100 Mbit/s is still a fault. Anything faster is for the planner to weigh.
2. A verdict on a link or disk ends at the first trial that the node passes, with its former speed. This happens once in 2 minutes, since some faults show only under work.
3. One pure function (`working.rs`) chooses the working nodes from each node's own status and the failed links. Three rules that overruled earlier decisions are gone, and their tests passed unchanged.

| other option | why not |
|---|---|
| Excuse the machines of sending clients | A steady stream of batches would excuse a broken link for ever, and other programs would not be excused |
| Compare a link's traffic with the median node's | When all wait for one slow link, all carry little |
| Compare it with the median node's peak | The healthy links were up to 8 times apart, and so is a link at 60 Mbit/s among one-core machines |
| Undo a verdict on a processor too | No test shows a slow processor without work, so the node would return with a full share and be found again |

**Measured.** Four nodes in network namespaces, one core and one share each, links of 330 MB/s and one of 30 MB/s, one run each. Before, the slower link's node was declared slow during ingest, and got no work
for the whole cycle. Now no node is late. The cycles took 19.3 and 19.9 s, with other changes between the two builds, so this shows the verdict and no gain in time.

**What went wrong.** On a forecast day the throttled node returned once between cycles, with its full speed: its pauses are sampled, and probably one interval of 0.3 s had missed them.
A node must now be free of them for 2 s.

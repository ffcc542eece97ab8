# 1412. Two false signs of slowness

Area: checks and costs

**Problem.** Once slack, trials and pacing met the admission of runs by node, four scenarios failed on one of their seeds. Each was
then run on 40 seeds or more, here and at bce1a305.

| scenario | failed at bce1a305 | merged | cause | after |
|---|---|---|---|---|
| a slow experiment commits beside a waiting forecast | 0 of 40 | 1 of 40 | threads | 0 |
| a plan for a lost node gives a slower node no less | 0 | 2 of 32 | threads | 0 |
| costs correct a plan only if steps matter | 0 of 40 | 2 of 40 | the median | 0 |
| a reader cannot fill the disks with anchors | 2 of 40 | 3 of 40 | the test | 0 |

**Threads.** A node's busy time was divided by its threads, and its work was not. So a node with a third of the usual threads seemed
three times slower, which is the limit for a straggler. With steps of 9 s the usual cost came from the two nodes that had finished
together, and five healthy nodes were degraded in turn for minutes. Trials were the first suspect, but all of them had passed. The
detector now divides both. Learned speeds have the same bias on top of the planner's own count of threads; that is not changed yet.

**The median.** A window of six iterations can commit at once, so the median of nine can be that of one quick burst: 3.6 ms, where the
mean was about 27 ms. Steps then seemed to take a tenth of an iteration. That test now uses the mean of three windows.

**The test.** Its run makes an anchor every 0.1 s, which is faster than they are copied. It counted anchors that were waiting for
repair, long after the reader's leases had ended. It now waits for the copies, and has the same bound.

The second scenario asks for a larger share. In 5 of its 32 runs, all on seeds that the test does not use, the node began with 90 cells
and kept them. Its fair share is 96, and a block has 9.

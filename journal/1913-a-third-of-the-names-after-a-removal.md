# 1913. A third of the names, just after a removal

Status: replaced. The harness's wait and the limit are undone, and [3106](bugs/3106-a-third-just-after-a-removal.md) has ended the loss.

**How it showed.** In seed 1799439576860495 of 207f84da, a run waited for an assignment whose three holders had all lost power.

**Cause.** The twelve machines had no labels, and a piece was on m4, m8 and m9, which were apart. The simulated operator removed the three destroyed machines between them, so those holders
became a third of the names. The ledger at once asked for a fourth copy. The simulator waits for repair at that point, but for batches and files it counted only machines. So it cut the power 0.35 ms after the last removal.

**Choice.** The test was wrong: no placement is apart under every later removal. `await_repair` now also requires batches and files to span racks, as it did for commits, and fails a seed in which they never do.
The guarantees now state this interval.

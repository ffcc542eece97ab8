# 1264. A run of low priority keeps a large batch out of small nodes

Status: superseded by [1780](../1780-turns-for-work-that-does-not-fit.md)

Area: memory

**How it showed.** In an attack on [1061](1061-batches-of-unknown-size-beside-a-run.md), a batch of 24 MB for a simulation of priority 1 went to three nodes of 256 MiB, beside an ordinary user's large run.
All 222 attempts during 30 iterations got 429. [711](711-large-batches-on-small-nodes.md) had recorded this as a cost, but the README did not say so.

**Cause.** The batch does not fit beside the run. Only the leader can make a run give way, and it does not hear of refused batches.

**Why it is open.** No fix was built. Taking the batch passes `--memory`, as in 711 and 997. Pausing the run needs a new report to the leader, and a claim for work that is no run.
The refusal adds no rows, and says to send smaller batches.

**Test.** `large_batch_is_refused_beside_an_endless_run.py` is expected to fail.

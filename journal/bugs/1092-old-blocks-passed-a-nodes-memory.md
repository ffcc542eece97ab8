# 1092. A run on its old blocks passed a node's memory, or stayed paused

Status: current

Area: security and limits

**How it showed.** In an attack on [1080](1080-blocks-within-the-quota.md), a user at her disk limit ran two million crowded observations on five nodes of 128 MiB. Two nodes took 179 and 174 MiB.
If a node joined first, the run was paused instead, and stayed so after her limit was raised.

**Cause.** The plan was made while her batches arrived and there was room for its blocks. The ledger then opened the iteration on her old blocks, but the leader had admitted the memory of the plan's.
And a paused run was planned again only when the nodes changed.

**Fix.** The leader plans again if the plan's blocks no longer fit the quota, so it admits memory for the blocks that will run. It also plans a paused run again when there is room for more blocks.
Exempt simulations are planned as before. If two runs take the same last room in one entry, the ledger could still open that entry's iterations on other blocks than were admitted: see [1260](1260-two-runs-took-the-same-last-room.md).

**Test.** `test_a_run_that_may_not_divide_its_blocks_waits_within_memory_until_it_may`.

**Cost.** Such a run is paused until its owner has room. The status names only the memory that it lacks.

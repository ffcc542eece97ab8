# 1092. A run on its old blocks passed a node's memory, or stayed paused

Status: current

**How it showed.** In an attack on [1080](1080-blocks-within-the-quota.md), a user at her disk limit ran two million crowded observations on five nodes of 128 MiB. Two nodes took 179 and 174 MiB.
If a node joined first, the run was paused instead, and stayed so after her limit was raised.

**Cause.** The plan was made while her batches arrived and there was room for its blocks. The ledger then opened the iteration on her old blocks, but the leader had admitted the memory of the plan's.
And a paused run was planned again only when the nodes changed.

**Fix.** None yet. It is a known issue.

# 10920. The simulator damaged every copy of an anchor

Status: replaced by [11500](11500-an-anchor-expired-before-its-successor-was-whole.md)

Area: copies and disks

**How it showed.** One of 1,500 fresh seeds, 1799590820551723, waited for an iteration for ever. One block of the only anchor had no holder.

**Cause.** The mistake was the simulator's. One of three nodes had just restarted, so two copies were wanted. A run ended at the anchor 50, which both holders stored as a difference,
and the anchor before it expired. 49 ms after the commit, and so before the rewrite, the simulator stopped the nodes and damaged the chain of a leased commit on both holders, at 46 and 47.
It meant to spare one copy of each durable commit, but looked only at that commit's own record, and not at the links before it. Nothing survives the loss of all its copies and of its source.
The run then waits, and its status says that every holder of some blocks is down.

**Fix.** The simulator spares one whole chain of each durable commit. It may still damage all the others, and no check has changed.

**What remains.** Until a run's last anchor is rewritten, about a second after its commit, damage to any link of a chain costs that holder its copy.

**Test.** `damage_to_leased_chains_spares_a_copy_of_an_anchor_that_is_still_a_difference`.

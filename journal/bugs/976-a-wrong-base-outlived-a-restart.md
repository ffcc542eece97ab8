# 976. A wrong base outlived its node's restart by a second

Status: current; [1142](1142-a-node-that-joined-during-a-replay-kept-a-wrong-base.md) frees the open suspects after all

Area: checks and costs

**How it showed.** In a second reading of [971](971-a-wrong-base-stopped-every-later-replay.md). Its second scenario started the node just after the simulator's audit of holders, and waited 5 s before it read.
The node needed that time: it was listed for a block on a wrong base until its first review of chains. With the wait taken out, the replay reused the wrong base and stopped the simulation, on six seeds of six.
No wrong cell was served. 924554cb (kept as c66de0b) lists this as an open defect.

**Cause.** Suspect blocks were freed in the background, while the node already took work.

**Fix.** A node frees its suspect blocks before it joins. It rewrites the kept blocks of their chains whole, and releases the suspects whose iterations are not open.
A kept block that matches its commit is never released, and is replaced only once the whole block is flushed.
A suspect that is withdrawn and restored also stays suspect.

**Tests.** `a_node_that_was_down_across_two_replays_does_not_keep_a_wrong_base` is stricter. It starts the node at any phase, audits the holders as soon as the node has joined, and reads at once.
It also leases iteration 2, which on one seed of six had been dropped before the node returned.
It fails on six seeds of six with the planted bug `joining-node-keeps-a-wrong-base`.

**Cost.** The rewriting of 971 now comes before the join, so a node that holds recomputed commits joins later by that time. It was not timed.

**What remains.** By reading, a replay can stop once more if the failure is cleared before a running node has rewritten its chains, if a node missed the whole failure and did not restart,
if it joins while those iterations are open, or if its disk is too full for the rewriting. Each takes a faulty processor, and a model that rounds the wrong bit away.
Only the third was staged. The node has no part in iterations that were opened without it, so the replay did not stop, but it is listed for a right block on a wrong base until its next review.
We tried freeing the open suspects just after the join too. That prevented no stop, so it was not kept.

# 3116. Hedged uploads kept a drain from ending

Status: current

Area: voters and members

**Who found it.** The audit ([1910](../1910-a-draining-voter-passes-its-vote.md)).

**How it showed.** On six machines with two down, a drain under load had not ended after 120 s (P51).

**Cause.** Every hedged upload went to the draining node, and each such copy had to be handed over again.

**Fix.** An upload asks a draining node only if the others cannot complete it, or after eight hedge delays.

**Tests.** `copies.rs::a_draining_node_gets_new_batches_only_if_the_nodes_that_stay_cannot_take_them`.

**Cost.** During a drain, a hung disk can hold up a batch for 2 s instead of 0.25 s.

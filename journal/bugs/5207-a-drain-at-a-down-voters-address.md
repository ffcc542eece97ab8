# 5207. A node at the address of a voter that is down cannot drain

Status: current

Area: voters and members

**Who found it.** The simulator, with seed 1799507321116890 at c6423ffa.

**How it showed.** A node had moved to the address of a machine that stayed down. It handed over its data and its vote, and was never let go (P47, P51). Nothing was lost.

**Cause.** `can_spare` in `coordinator/voters.rs` took a node for a voter if any voter had its address. The machine that is down keeps its seat there.

**First fix.** A voter at the node's address was not the node's if a member that is down, on another machine, had both that voter's address and its machine.
The drain still waited if the other machine had joined at a third address, and stopped before the consensus layer recorded that.
Comparing machines alone would not be safe, since a silent voter whose disk has moved is still listed under its old machine.

**Fix.** A node that asks to leave reports its voter's id, and the leader compares it with those of the membership. A voter with both the node's address and its machine counts as the node's too,
because it may have been recruited since the report. If the node has not reported, any voter at its address does.

**Tests.** `a_drain_ends_on_a_node_that_has_the_address_of_a_voter_that_is_down`, and `a_drain_ends_at_the_recorded_address_of_a_voter_that_has_since_joined_at_another`.

**Cost.** None.

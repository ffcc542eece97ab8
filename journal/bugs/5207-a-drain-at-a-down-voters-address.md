# 5207. A node at the address of a voter that is down cannot drain

Status: current

**Who found it.** The simulator, with seed 1799507321116890 at c6423ffa.

**How it showed.** A node had moved to the address of a machine that stayed down. It handed over its data and its vote, and was never let go (P47, P51). Nothing was lost.

**Cause.** `can_spare` in `coordinator/voters.rs` took a node for a voter if any voter had its address. The machine that is down keeps its seat there.

**Fix.** A voter at the node's address is not the node's if a member that is down, on another machine, has both that voter's address and its machine.
Comparing machines alone would not be safe, since a silent voter whose disk has moved is still listed under its old machine.

**Test.** `a_drain_ends_on_a_node_that_has_the_address_of_a_voter_that_is_down`.

**Cost.** None. By reading, the drain still waits if the other machine had joined at a third address, and stopped before the consensus layer recorded that.

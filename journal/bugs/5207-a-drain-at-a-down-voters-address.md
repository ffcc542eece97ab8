# 5207. A node at the address of a voter that is down cannot drain

Status: open

**Who found it.** The simulator, with seed 1799507321116890 at c6423ffa.

**How it showed.** A node had moved to the address of a machine that stayed down. It handed over its data and its vote, and was never let go (P47, P51). Nothing was lost.

**Cause.** By reading: `can_spare` in `coordinator/voters.rs` takes a node for a voter if any voter has its address. The machine that is down keeps its seat there.

**Fix.** None was tried. Comparing machines too may not be safe, since a voter whose disk has moved is still listed under its old machine.

**Test.** `a_drain_ends_on_a_node_that_has_the_address_of_a_voter_that_is_down`, which is expected to fail.

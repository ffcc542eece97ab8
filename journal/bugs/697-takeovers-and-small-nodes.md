# 697. A takeover, or a small node, could not hold its share

Status: current

Area: memory

**How it showed.** Five nodes had the four states that the guide asks for. Losing two took the others to 1.37 times `--memory`. In another cluster,
a node of 128 MiB beside three of 1 GiB got a quarter of the state, and was killed again and again.

**Cause.** Nothing compared a node's share with its memory, neither in a plan nor after a takeover.

**Fix.** [The footprint](696-admit-by-the-busiest-node.md) is made again whenever the working nodes change. If an open iteration no longer fits, the leader restarts
the run from its last commit. The planner is then given the nodes' memory in place of their speeds, and must replace the plan. Plans balance
memory until the nodes change again. A block that a node decodes only to send it elsewhere may now be evicted.

**Tests.** `test_a_run_that_does_not_fit_after_a_takeover_pauses_until_the_node_is_back` and `test_a_small_node_gets_a_share_that_fits_its_memory`.

**Cost.** Availability: a run that the remaining machines cannot hold now waits for machines, where it used to go on if the system had memory beyond `--memory`.
Near the guide's figures, a takeover costs the open iterations and a new plan. A plan that balances memory ignores stragglers' speeds.

# 699. Wide halos took nodes to 2.6 times their memory

Status: current

Area: memory

**How it showed.** With `neighbours=128` and 389 MB of state, twelve nodes of 256 MiB reached 460 to 685 MiB.

**Cause.** A node gathers the halos of all its blocks for each open iteration, and admission counted none.

**Fix.** A node's halo is in [the run's claim](696-admit-by-the-busiest-node.md) for each open iteration: what it receives, and what it sends. So
a run gets only the window that fits, and is paused if one iteration does not. The cache of earlier halos shrinks when the pool is full.

**Test.** `test_halos_that_do_not_fit_pause_their_run`.

**Cost.** That model is now paused on such nodes. Gathering its halos a few blocks at a time could run it, and was not built.

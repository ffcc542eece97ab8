# 696. Admit a run by its busiest node, and pause one that cannot fit

Status: current

Area: memory

**How it showed.** Three kinds of run were admitted, and killed nodes in a loop: a fork with a longer lifetime and its parent's later batches; an
ordered model whose rows lie in a few cells; and a reach of 60 cells, which keeps each row for many blocks.

**Cause.** Admission compared a run's sum with the sum of the pools, and admitted the first run whatever its size.

**Fix.** `coordinator/footprint.rs` estimates each node's part from the plan: states, copies, halos, shards' totals, the kernel, one workspace, and rows. The
planning job gives the fraction of the rows that reach each block, from the samples that it has anyway. A run's claim is its largest fraction of any pool.
A new plan is checked before any iteration opens under it. The rows are those of the iterations that would be open, so a run goes as far as it can.

A run that needs more than seven eighths of some node's `--memory` gets [a plan that balances memory](697-takeovers-and-small-nodes.md). If that does not fit
either, the run is paused: it holds nothing, is not failed, and says why. The first run that does fit is always admitted, so waiting cannot deadlock.
The limit is above the pool because the sizing guide's figures fill the mean pool exactly, and no plan is even.

One figure for each node and run was rejected, by argument. It would admit more small runs on different nodes, but cost a pass over nodes times runs for each entry.

**Test.** `test_rows_that_one_node_would_have_to_hold_pause_their_run`.

**Cost.** Fewer runs are admitted together where their busiest nodes differ. Where memory is nearly full, a new plan opens one entry later.
A node with a full pool takes no backup steps. No format changes: all of this is the leader's soft state.

# 698. Shards' totals took nodes to three times their memory

Status: current

Area: memory

**How it showed.** A model with 40 sums and a reach of 30, on a state of under 1 MiB, took nodes of 512 MiB past 1,100 MiB.

**Cause.** The planner did not know that each shard's totals have 8 bytes for each field of each cell, and the runner fetches them all.

**Fix.** The totals of one block's shards may take about a sixteenth of the smallest node's memory. A block with room for fewer than two is not sharded.
Totals are in [the run's claim](696-admit-by-the-busiest-node.md), on the nodes that make them and on the runner.

**Test.** `test_a_block_with_large_totals_gets_only_the_shards_that_fit`.

**Cost.** Such a block is computed by fewer nodes, so its iterations take longer.

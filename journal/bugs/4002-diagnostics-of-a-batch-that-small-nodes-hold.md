# 4002. Small holders could not send a batch for its diagnostics

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** A node of 2 GiB never gave the diagnostics of a batch of 30 MB that nodes of 256 MiB held.

**Cause.** It asked for all the rows in one response, which was over the holder's share. It took that refusal for a passing one.

**Fix.** The batch is fetched in slices of 4 MiB, which any holder can send.

**Test.** `test_a_large_node_gives_the_diagnostics_of_a_batch_that_small_nodes_hold`.

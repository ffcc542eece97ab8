# 5729. On small nodes, `archive verify` hangs for as long as a forecast runs, and says "no node replied"

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: crash or hang. A regression of 7f102c31: on 1fa55793 the same verify takes 0.5 s, and the script passes.
Promise: P155; archive.md, "Run both daily"; operations.md: for a large batch or chunk of the archive "the runs make room as for a batch of its simulation".
How it showed: 3 nodes of 128 MiB, a 19 MB state with priority 1, two batches of 500,000 rows. While it runs, `verify` ends with UnavailableError after the client's whole timeout (45 s), though the cluster is healthy and archives on.
Control: the same run with priority 0 is verified in under a second. Larger nodes were not tried.
Cause (by reading): `Node::reserve` (crates/archive/src/node.rs:120) borrows at priority 0 whatever the simulation's, so a forecast never makes room and the loop at line 128 never ends.
verify.rs:240-282 use it, and so does `copy_states` of prune (prune.rs:269), which by then has deleted the states that back the one that it is to copy.

# 702. Small reads of a superseded commit took nodes to 1.5 times their memory

Status: current

Area: memory

**How it showed.** 16 readers each asked for one cell of a superseded commit with a million observations. Nodes of 256 MiB reached 390 MiB.

**Cause.** A cone reserved its cells, which were few. Its rows had a limit of their own but no reservation, so any number of cones
held them at once. So did the holders that selected them. A cone's decoded edges, and the blocks that a rebuild collects, were not reserved either.

**Fix.** Cones queue for what they expect to need, and reserve rows and edges as they arrive (`recompute/memory.rs`). A cone or a rebuild that
would overcommit the pool gives up, and a replay does the work in its turn. So none waits while it holds memory. A holder selects a cone's
rows one parcel at a time, among its loads, and says so if they are too many.

**Test.** `test_small_reads_of_a_superseded_commit_fetch_its_rows_a_few_at_a_time`. The reservation of a rebuild has no test of its own.

**Cost.** A node computes one cone of a simulation with many rows at a time. A full node replays where it used to compute a cone.
Nodes have one more request, and one more response.

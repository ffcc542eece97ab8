# 706. An ordered model's lists were counted only after they had doubled

Status: current, and extended by [708](708-lists-beside-a-large-state.md)

Area: memory

**How it showed.** A model that orders more transitions than a node can hold fails, as it should. On the way it took nodes of 256 MiB to 281 MiB,
and nodes of 512 MiB to 514 MiB.

**Cause.** The lists reported their size after they had grown. A vector that doubles is in memory twice while it is copied, so the last growth,
which was then refused, had already passed the limit. The report also left out the rest of the step's memory.

**Fix.** The lists reserve their new size, together with the rest of the step, before any vector grows (`crates/kernel/src/wasm/sandbox/fold/lists.rs`).
The buffer of sorted values is freed before a larger one is made.

**Test.** `test_lists_that_outgrow_a_node_fail_before_they_are_allocated`: 281 MiB without the fix, and 192 MiB with it.

**Cost.** A comparison for each ordered transition, in place of one for each record. It was not measured.

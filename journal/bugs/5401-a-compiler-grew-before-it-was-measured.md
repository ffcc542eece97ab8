# 5401. A compiler grew before it was measured (K44)

Status: current

Area: memory

**Who found it.** A full run of the tests.

**How it showed.** On busy cores, compiling a costly model beside a run took a node of 256 MiB to 284 ([4010](4010-a-lone-helper-grew-beside-a-full-pool.md)).

**Cause.** A thread of low priority measured the compiler every 10 ms, after it had grown. Pages that the caches then gave up stayed resident in the node, where another process cannot use them.

**Fix.** The decoder's announcing allocator has moved to `node/src/announcements.rs`, and the compiler uses it too. Before it replies, the node reserves the memory, waits for the caches and releases free pages. It also reserves the compiler's answer before reading it.

**Test.** `test_a_compiler_takes_no_memory_until_the_node_has_made_room`, and `test_a_lone_compiler_does_not_outgrow_what_a_run_leaves` with its limit unchanged.

**Cost.** A compiler waits for the node once for each 8 MiB that it allocates.

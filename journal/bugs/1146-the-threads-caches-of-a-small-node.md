# 1146. The threads' caches took a third of a small node's headroom

Status: current

Area: checks and costs

**How it showed.** In the audit of [1145](1145-a-read-held-its-window-twice.md), a leader logged 129 to 132 MiB with about 90 MiB unreserved. jemalloc's statistics showed 7 to 11 MiB in the caches of 20 threads.

**Cause.** Each thread keeps the objects of up to 32 KiB that it frees. Releasing the free pages does not reach them.

**Fix.** On a node of under 1 GiB, objects of over 128 bytes bypass those caches (`crates/server/src/allocator.rs`). They then hold 1 MiB or less.

**Test.** `on_a_small_node_what_one_thread_frees_serves_the_others`.

**Cost.** Such a node takes a lock for those allocations. It was not timed.

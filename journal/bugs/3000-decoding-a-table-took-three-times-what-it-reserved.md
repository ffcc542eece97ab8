# 3000. Decoding a table took three times what it reserved

Status: current

Area: memory

**Who found it.** A test of the node's memory that failed in 3 runs of 14, and an outside test under stress, which found the cause.

**How it showed.** One table took an idle node of 512 MiB to 662 MiB with its decoder.

**Cause.** The node held the table, its rows, and a copy of the rows whenever their buffer doubled, and reserved only the largest. A reservation for HTTP did not make the caches shrink. The decoder's copy was measured only every 10 ms, and pages that the caches had freed stayed resident beside it.

**Fix.** The table is dropped once the decoder has it. The decoder's copy and each larger buffer are reserved before they are made. Every large reservation for HTTP waits for the eviction that it causes (`http/src/eviction.rs`). The allocator counts the children's reservations, and releases its free pages before a decoder grows.

**Test.** `test_a_batch_of_unknown_size_is_refused_once_it_outgrows_what_a_run_leaves`, unchanged.

**Cost.** A body or a window of 1 MiB or more waits for an eviction, if the caches fill the pool.

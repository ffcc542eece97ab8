# 691. A run that resumed read every chain at once

Status: current

Area: memory

**How it showed.** Three nodes of 256 MiB restarted at iteration 13, on one core. They passed 1.25 times `--memory`, were killed for it,
and did the same after each restart.

**Cause.** A block's chain can be twelve times the block. Every block's chain was read at once, with no reservation, and waited for a thread.

**Fix.** A load first reserves its records and the iterations that it returns (`storage/load_queue.rs`). Loads share a sixteenth of
`--memory`, and runs go before readers. A load waits only for the disk and a thread, and one may always go, so the queue cannot deadlock.
The cache counts a value when it is put in, and shrinks as soon as the pool is over its capacity.

**Test.** `test_a_run_that_resumes_between_anchors_decodes_a_few_chains_at_a_time`: 367 MiB without the fix, and 238 to 242 MiB with it.

**Cost.** A small node decodes one block at a time, so its reads and its decoding no longer overlap. The reports of nodes have one more figure.

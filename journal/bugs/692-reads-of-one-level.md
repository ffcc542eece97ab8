# 692. Reads of one level held every block that they crossed

Status: current

Area: memory

**How it showed.** Six reads of 1 MB, each of one level of another simulation, took nodes of 256 MiB past twice that.

**Cause.** A read reserved only its answer. Each holder decoded all the blocks that the level crosses at once, and kept them until the last was ready.

**Fix.** The blocks go through [the queue for loads](691-a-queue-for-loads.md), and each is cut to the window as soon as it is decoded.

**Test.** `test_reads_of_one_level_decode_a_few_blocks_at_a_time`: 391 MiB without the fix, and 225 MiB with it.

**Cost.** A holder copies the window once more, to join its parts.

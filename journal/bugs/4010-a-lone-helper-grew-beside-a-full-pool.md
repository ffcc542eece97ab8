# 4010. A lone decoder, compiler or archive job grew beside a full pool (K44)

Status: current

Area: memory

**Who found it.** A review of the code.

**How it showed.** Beside a run that filled nodes of 256 MiB, a compressed table took a node to 289 MiB, and a model that is costly to compile to 280. Archiving a batch of 24 MB failed its test in one run of two.

**Cause.** The only reservation of each use was always granted, so that no use could stop another. The archive did not wait for the caches to shrink either.

**Fix.** Beyond what the headroom covers, decoders and the archive take [a loan](../4000-requests-borrow-the-memory-of-runs.md), and runs yield to them as to a batch. A large compiler counts as a step, and is crowded out as one. If it checks a new model, runs yield to its next attempt.

That alone left a node at 264 MiB, with a table that inflates to 120 MB: the decoder grew faster than it was measured. So its allocator now announces every 8 MiB, and waits until the node has made room (`http/src/batch/decoder_memory.rs`). Lowering the process's limit and trying again would have meant keeping the table. A decoder that has grown so large is not kept for the next table.

K44 also names [some responses to reads](5402-some-responses-to-reads-were-not-counted.md).

**Test.** `tests/cluster/test_memory_beside_runs.py`.

**Cost.** While a forecast leaves a node no room, that node does no such work for an ordinary simulation. A decoder waits for the node once for each 8 MiB that it allocates.

The compiler's test later failed on busy cores: see [5401](5401-a-compiler-grew-before-it-was-measured.md).

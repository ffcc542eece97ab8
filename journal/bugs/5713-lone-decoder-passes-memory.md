# 5713. One ordinary table that is too large takes a small idle node past its `--memory`

Status: current

Area: memory

**Who found it.** An outside test of the core.

**Harm:** other (minor). Any writer, no fault. What is left of K44 for decoders; known-issues.md lists only the compiler.
**Promise:** P60, P77.

**How it showed.** A zstd Arrow table of 2.5 million rows is posted to an idle node of 128 MiB. Before the 413, node and decoder had 137 and 141 MiB in two runs. With 5 million f4 rows, after a run had yielded: 175 MiB (96 + 78).

**Cause** (from reading). protocol/src/memory.rs `try_resize` always grants a use's only reservation, and loans.rs `can_lend` is true whenever no run holds memory. So the decoder (up to 128 MiB), its rows (a quarter) and the process itself add up unchecked.

**Fix.** Before either grows, the decoder and its rows together must leave 56 MiB of `--memory` for the process, or the table gets 413. If only other requests are in the way, it gets 429. With 48 MiB the peak was 126 of 128, which leaves nothing for what a decoder takes between two announcements.

**Test.** `test_a_table_is_refused_before_its_decoder_and_its_rows_outgrow_the_node`.

**Cost.** A node of 128 MiB refuses a table that takes over 72 MiB to decode, where up to about 80 fitted. `ingest` then sends smaller batches.

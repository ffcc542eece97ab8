# 5713. One ordinary table that is too large takes a small idle node past its `--memory`

Status: open

**Who found it.** An outside test of the core.

**Harm:** other (minor). Any writer, no fault. What is left of K44 for decoders; known-issues.md lists only the compiler.
**Promise:** P60, P77.

**How it showed.** A zstd Arrow table of 2.5 million rows is posted to an idle node of 128 MiB. Before the 413, node and decoder had 137 and 141 MiB in two runs. With 5 million f4 rows, after a run had yielded: 175 MiB (96 + 78).

**Cause** (from reading). protocol/src/memory.rs `try_resize` always grants a use's only reservation, and loans.rs `can_lend` is true whenever no run holds memory. So the decoder (up to 128 MiB), its rows (a quarter) and the process itself add up unchecked.

# 5712. Four valid batches for a forecast take an idle node to twice its `--memory`

Status: open

**Who found it.** An outside test of the core.

**Harm:** other (in a cgroup, the node would be killed). Plain use, no fault.
**Promise:** P60.

**How it showed.** Four compressed Arrow tables (500,000 rows, 25 unused columns) are posted at once for a simulation of priority 1. All get 200. The node of 256 MiB had 72 MiB, and four decoders 109 MiB of their own each: 508 MiB, twice of twice.
At priority 0 (`--control`) it stays within. Beside a run, tables of only three columns and 1.6 million rows gave 268 MiB, and tables that are too large 588 MiB.

**Cause.** crates/http/src/batch/decoder_memory.rs:103: with a priority, `resize` is unconditional, and each of the four decoders may take the whole pool. They should outrank runs, but take turns among themselves.
(formats.rs:90 also inflates the unused columns of an Arrow stream.)

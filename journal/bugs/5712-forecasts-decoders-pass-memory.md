# 5712. Four valid batches for a forecast take an idle node to twice its `--memory`

Status: current

Area: memory

**Who found it.** An outside test of the core.

**Harm:** other (in a cgroup, the node would be killed). Plain use, no fault.
**Promise:** P60.

**How it showed.** Four compressed Arrow tables (500,000 rows, 25 unused columns) are posted at once for a simulation of priority 1. All get 200. The node of 256 MiB had 72 MiB, and four decoders 109 MiB of their own each: 508 MiB, twice of twice.
At priority 0 (`--control`) it stays within. Beside a run, tables of only three columns and 1.6 million rows gave 268 MiB, and tables that are too large 588 MiB.

**Cause.** crates/http/src/batch/decoder_memory.rs:103: with a priority, `resize` is unconditional, and each of the four decoders may take the whole pool. They should outrank runs, but take turns among themselves.
(formats.rs:90 also inflates the unused columns of an Arrow stream.)

**Fix.** A forecast's decoder is granted its memory outright only while the headroom covers four of its size. A larger one takes a loan like any other, and runs of up to its priority yield to its next attempt. The same four tables then took at most 238 MiB.

**Test.** `test_the_large_decoders_of_a_forecast_take_turns`.

**Cost.** A forecast's batch can get 429, if its decoder needs over a 32nd of `--memory` and the pool is full.

# 4733. A fork counts set-aside batches that it does not have

Status: current

Area: forks and failed models

**Who found it.** An outside test of the core.

**Harm:** other (minor: `set_aside_count` and the metric `stratus_simulation_set_aside`; no cell is wrong). Plain use.
**Promise:** P190, P40.

**How it showed.** `fork(without=[a batch that was set aside])` lists no such batch, but its `set_aside_count` is 1. Seen in three random runs against an oracle, and staged.

**Cause.** crates/ledger/src/simulations/set_aside.rs:143-155 (`inherit_marks`) keeps the marks of batches that the fork's exclusions leave out.

**Fix.** A fork takes no mark of a batch that it excludes.

**Tests.** `test_a_fork_does_not_count_a_batch_that_it_left_out`.

# 4702. A fork whose model lacks the last kind keeps that kind's rows, and gives them the widest reach

Status: current

Area: forks and failed models

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P126 (the least reach counts), P40; ensembles.md: a name that is not in `kinds` "is an error" (3747 is the same harm over HTTP)

**How it showed:** The parent has kinds `{sonde: 3, radar: 1}`. `fork(model=<only sonde>, later_batches=True)`, the natural denial experiment, is accepted, though dropping or moving any earlier kind is refused. The inherited radar row is then applied with `obs.kind == 1`, which is no kind, over 7 cells where it reached 3. The reference refuses the same table for that model. With the stock `letkf` the fork fails in iteration 1 with an IndexError in letkf.py:195.

**Cause:** crates/ledger/src/simulations/simulation.rs:687 compares kinds with `zip`, which stops at the shorter list.

**Control:** the fork's model has both kinds.

**Fix.** A fork that inherits a batch with iterations left is refused if its model has fewer kinds.

**Test.** `test_a_fork_takes_no_rows_of_a_kind_that_its_model_lacks`.

**Cost.** It is refused also if those batches have no such row, which the ledger cannot see.

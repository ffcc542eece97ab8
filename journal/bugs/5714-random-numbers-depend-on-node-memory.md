# 5714. An observation's random numbers depend on the smallest node's memory

Status: current

Area: the client

**Who found it.** An outside test of the core.

**Harm:** wrong answer (the same script, file and seed silently give other cells on another cluster). Plain use, no fault. Each result is the reference's for its own batches, but the user chose no batches.
**Promise:** P107, P81; models.md: a number "is the same on any cluster and in any replay".

**How it showed.** `sim.ingest("scan.parquet")`, 240,000 rows, `seed=7`, a trigger that adds `obs.normal()`. Nodes of 512 MiB take one batch, and nodes of 128 MiB two (151,236 and 88,764).
9,800 of 10,000 cells of commit 1 differ, twice of twice. Three and four nodes of 512 MiB (`--control`) agree. By reading, one small node that joins is enough, and the service divides in the same way, so a restore on other machines would not repeat its cycles (P172).

**Cause.** The counter has the row's number in its *batch* (python/stratus/model/random_numbers.py, `of_observation`), and `ingest` cuts batches by whether a node has refused one (client/division.py, `Sizes.must_be_small`).

**Fix.** A node notes whether a new module's trigger asks for row numbers, and a simulation's description says so. For such a model, `ingest` and the service always cut files at the size that any node takes, which depends on the model alone. The mark belongs to the module, so it is right for `cluster.open` and for a fork with another model.

**Other ways.** A counter without the row's number changes every stored model's results, and gives equal rows equal numbers. Dividing small for all models would ignore `batch_rows` for no gain. Refusing to divide would stop scripts on small nodes.

**Test.** tests/cluster/test_drawing_files.py.

**Cost.** With default `batch_rows`, a drawing model of over seven fields gets more batches on large nodes, and other numbers than 1fa55793 gave there. A module that an earlier release stored has no mark, so its simulation divides as it did. A fork with `model=` gets the mark.

**Fix, for modules with no mark.** Only modules of kernel interface 3 could draw and have no mark. They now count as reading row numbers, in forks too (`Definition::may_read_row_numbers`). Files that were sent keep their division.
Test: `test_a_module_of_format_9_may_draw_random_numbers_so_files_are_divided_alike`.

# 5714. An observation's random numbers depend on the smallest node's memory

Status: open

**Who found it.** An outside test of the core.

**Harm:** wrong answer (the same script, file and seed silently give other cells on another cluster). Plain use, no fault. Each result is the reference's for its own batches, but the user chose no batches.
**Promise:** P107, P81; models.md: a number "is the same on any cluster and in any replay".

**How it showed.** `sim.ingest("scan.parquet")`, 240,000 rows, `seed=7`, a trigger that adds `obs.normal()`. Nodes of 512 MiB take one batch, and nodes of 128 MiB two (151,236 and 88,764).
9,800 of 10,000 cells of commit 1 differ, twice of twice. Three and four nodes of 512 MiB (`--control`) agree. By reading, one small node that joins is enough, and the service divides in the same way, so a restore on other machines would not repeat its cycles (P172).

**Cause.** The counter has the row's number in its *batch* (python/stratus/model/random_numbers.py, `of_observation`), and `ingest` cuts batches by whether a node has refused one (client/division.py, `Sizes.must_be_small`).

**Not fixed.** Three ways were weighed, and none built. A counter without the row's number changes every stored model's results. Dividing all files at the small size changes the results of released scripts on large nodes. Refusing to divide for a model that draws needs a mark that stored models lack. Stating a `batch_rows` that the smallest node takes gives the same numbers everywhere.

**Test.** `test_a_file_draws_the_same_numbers_on_small_nodes`, among the known issues.

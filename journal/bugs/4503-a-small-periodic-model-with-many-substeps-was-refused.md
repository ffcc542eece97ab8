# 4503. A small periodic model with many substeps was refused

Status: current

Area: the compiler

**Who found it.** An outside test of models.

**How it showed.** A periodic state of 1.3 MB with 100 substeps was refused as needing 2,861 MiB.

**Cause.** The least memory of a step had the whole iteration's halo on both sides of a periodic axis, though no sweep computes a cell twice.

**Fix.** An axis counts at most its own length and one sweep's halo.

**Test.** `test_a_small_periodic_model_with_many_substeps_runs`.

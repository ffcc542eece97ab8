# 4760. Variant of 4709: a script that resumes without `initial` still destroys its last analysis when it runs again

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** lost data

**Promise:** P99

**How it showed:** One script loads the simulation. The cycles begin with `cluster.simulation(name, model)`, and each does `observe; run(k); untag; tag`. Run again, the handle resends the first batch, `untag` frees commit 100 with no warning, and `tag` raises ExpiredError. No regression.

**Cause:** python/stratus/client/script_place.py, `is_behind`, needs `_is_at_start`, although resent first batches show the repeat, as they do for stop rules.

**Control:** the script runs once.

**Fix.** Any handle from `cluster.simulation` can be behind.

**Test.** `test_a_script_that_runs_again_frees_nothing_that_it_kept_later`.

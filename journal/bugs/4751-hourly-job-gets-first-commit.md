# 4751. Regression (569e02cc): a job that runs once for each cycle silently gets the spin-up's commit from its rule

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** released models.md: "The search begins at the newest commit"

**How it showed:** Each hour: `sim = cluster.simulation(name, model, initial); background = sim.run(sim.committed + 100, stop=rule); sim.observe(new); sim.run(..., stop=rule)`. Jobs 2 and 3 get commit 9, where 6e6e6bac and 1fa55793 give 17 and 26. There is no warning. Journal 4500 accepts this trade and models.md has the new sentence, but the changelog's list of what to change does not.

**Cause:** python/stratus/client/script_place.py, `finished_run`: `_is_at_start` with `has_cycles`. A handle that got an old commit and then sends new input could at least say so; here `until` also differs from the first run's.

**Control:** the job uses `cluster.open`.

**Fix.** A program that has read `committed` works from the newest commit. One with a fixed `until` makes the very calls of a script that runs again, until it sends new input. That is then a conflict, which names `cluster.open`.

**Test.** `test_a_job_for_each_cycle_is_not_taken_for_a_script_that_runs_again`.

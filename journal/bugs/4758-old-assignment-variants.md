# 4758. Variants of 4723: an assignment of 1fa55793 still silently counts again after the upgrade

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** P80, P99

**How it showed:** a script runs under 1fa55793, and again after the upgrade. Its `assign` with no id is added again, with no error, if before it came (1) `run(stop=rule)`, (2) `if sim.committed < 5: sim.run(5)`, or (3) `run(500, wait=False)`; or (4) the script begins with `cluster.open`. Under the new release alone each is a ConflictError.

Also across the upgrade, a rule before the first batch gives the newest commit (36, not 9), as journal 4500 admits, and a rule on a fork with `later_batches=True` runs on (18, not 9).

**Cause:** python/stratus/client/script_place.py, `next_inputs`, offers `check_random_ids` only the input of one iteration after the guessed place.

**Control:** the new release both times.

**Fix.** The 64 latest inputs are compared too. An older assignment of 1fa55793, in a script that does not show its place, counts again as it did under that release. The changelog says to give each an id.

**Test.** `test_an_assignment_with_an_earlier_releases_random_id_does_not_count_again`.

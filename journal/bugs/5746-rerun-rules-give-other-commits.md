# 5746. A script with stop rules gives other commits when it runs again, if it reads `committed` (regression)

Status: current

Area: the client

**Who found it.** An outside check of a fix.

- Harm: wrong answer. Promises: P99, P100. Cases 1 and 2 are right on 7bbb2b74, wrong on 70547126 (5726's fix) and 1fa55793. Case 3 is right only on 1fa55793.
- How: 1. `observe; for rule in coarse, medium, fine: run(50, stop=rule); print(sim.committed)`, then a forecast of 10 more. The second run gives [8, 31, 31] for [8, 15, 21], and runs on to 41; the third to 51.
  The handle follows the history for its first rule and then jumps, because of a `print`. (models.md's "or whose `committed` was read" covers this by its letter.)
  2. `print(sim.committed); observe; run(10, stop=unmet); run(30)` is a `ConflictError` the second time.
  3. (5726 is not whole.) Once any script has set `has_cycles`, a job with `cluster.open; ingest(folder); run(sim.committed + 50, stop=rule)` still gets an old commit, 16 for 30, against models.md:472.
- Cause: python/stratus/client/script_place.py:112. `has_looked` counts also when it is set after the handle has begun to follow the history; `has_cycles` overrides `cluster.open`.
- Control: `committed` is not read, and the job sends no old file.

**Fix.** A handle that has looked at the newest commit still follows the history if it has begun to, if cycles are left, or if `until` has been passed.

**Test.** `test_a_script_that_prints_its_progress_gets_its_rules_commits_again`.

# 5726. After a plain run, a new job's stop rule returns an old commit and runs nothing (regression)

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P100, P31; models.md "The search begins at the newest commit" and "One from `cluster.open`, or whose `committed` was read, begins at the newest";
  `stratus run --help` "carries on from the last commit". Right on 1fa55793.
- How: `stratus run fire.py obs --until 20`, then `stratus run fire.py obs --until 90 --stop-below burning 0.5`. It should go on to 40. It reports iteration 1 (which `--output` would export),
  exits with 0, and the simulation stays at 20. The same with `cluster.open(name)`, `ingest(folder)`, `run(sim.committed + 70, stop=rule)`. No rule was ever used before.
- Cause: python/stratus/client/script_place.py:104 `finished_run`: once any batch was sent again, `has_looked` and `_is_at_start` are ignored, and the history is searched from
  the batch on, although no run with a rule was ever made there (`stopped_at` is None and `has_cycles` false).

**Fix.** A handle that begins at the newest commit follows the history only if a script of several cycles has made it. The node knows the repeat of a single rule itself.

**Test.** `test_a_jobs_rule_begins_at_the_newest_commit_after_old_input`.

# 6715. A job that runs its stop rule and then sends new input gets the first commit for ever, with no error

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: wrong answer. Promise: P31, P100; the changelog says that such a job's "new input is a `ConflictError`". Regression since 1fa55793: yes.
**How it showed.** Each hour: `sim = cluster.simulation(name, model, initial); sim.run(1000, stop=rule); sim.observe(new, id=hour)`. Four jobs exit with 0, and get commits 6, 6, 6, 6 in place of 6, 14, 22, 30. The scans are acknowledged and never computed. The same with `assign`, or with an `ingest` that resends old batches before the new one.
**Cause.** python/stratus/client/script_place.py `check_sending` needs `may_be_behind`, which is false when the rule's old commit is still the newest. So the guard of 4751 never fires. It is also off once any batch has been resent.

**Fix.** The first one refused only some such jobs. A rule with no `after` is refused if the handle is behind and has no position, or if its commit would lack input that is waiting. See [7100](../7100-scripts-say-what-they-mean.md).

**Test.** `test_a_job_whose_rule_comes_before_its_input_advances`.

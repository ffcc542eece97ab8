# 1081. A user over a fallen disk quota added records

Status: current

Area: security and limits

**How it showed.** A user whose limit had fallen below what she held could run until her records took a 32nd of it ([936](936-two-gaps-of-the-disk-quota.md)).
In an attack on [935](935-unsealed-records-beyond-a-fallen-limit.md), a run beyond that allowance was also cancelled, though a machine that is down for a minute lowers the limit.

**Cause.** Records were reserved only 32 commits ahead. So the allowance was the only way to finish a run, or to run until batches expire.

**Fix.** The allowance is gone. Those records are reserved earlier, while there is room.

| case | what happens |
|---|---|
| a run, or the iterations until a simulation's batches expire, needs at most a 32nd of the limit | all its records are reserved at once, if they leave the usual room. A limit that falls later does not affect it |
| any other run, once the limit has fallen or the pool is full | it opens no iteration whose record is not reserved. It waits, the status says why, and it goes on when there is room |
| a new run that needs more records, over the limit | 507 |
| a run whose own records fill the limit | it is cancelled, as before |
| a forecast, or an administrator's simulation | it is exempt, as before |

**Tests.** `test_short_runs_of_many_forks_add_nothing_to_a_user_whose_limit_has_fallen`, `test_over_a_fallen_limit_an_endless_run_waits_and_the_forecast_does_not`,
`test_a_user_over_a_fallen_limit_can_run_until_her_batches_expire`, and three in the ledger's `quotas.rs`. Two tests that required the allowance now require that nothing is added.

**Cost.** A user who is over the limit cannot start a run until she has made room. Since [1089](1089-a-killed-machine-refused-a-run.md), a machine that is down does not lower the limit. The charge for a run is higher at its start.
If the records until her batches expire were not reserved, because they were too many or she was already at the limit, she must make room in another way, or ask for a higher limit.

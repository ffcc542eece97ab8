# 1089. A killed machine made an ordinary user's run fail with 507

Status: current

Area: security and limits

**How it showed.** A user held 80% of her default limit on three machines. One was killed, and her next `run` got 507, though the disks were nearly empty.
In 0.2.0 a run that added no anchor went on. A fault may cost time only.

**Cause.** The default limit and the users' pool counted only machines that are up. Since [1081](1081-no-records-over-a-fallen-limit.md), nothing runs over either.

**Fix.** The default limit counts a machine until it is drained or removed, so no fault lowers it. The pool still counts only machines that are up, because it guards the forecast's reserve.
A request that the pool would take if the others were back gets 503, like one for which the disks are full, and the client tries it again. Entries of 0.2.0 are applied as before.

**Tests.** `test_a_user_within_the_default_limit_runs_while_a_machine_is_down`, `a_machine_that_is_down_lowers_no_default_limit`,
`a_pool_that_is_short_only_of_a_machine_that_is_down_refuses_only_for_now`.

**Cost.** While machines are down, one user can hold more than a quarter of the disks that are up, but no more than the pool. While the pool is over its limit, ordinary users' runs wait for the machines, or for room.

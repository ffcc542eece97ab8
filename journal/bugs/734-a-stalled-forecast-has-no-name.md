# 734. The metrics showed every token the forecast's name and progress

Status: current

Area: security and limits

**How it showed.** Since [631](631-nodes-are-unknown-without-a-leader.md), any `read` token saw the name and the iteration of every simulation with a priority above 0.
SECURITY.md promises that it sees only what its user owns or reads.

**Cause.** The documented alert compared two iterations, and Prometheus is usually no reader of the forecast.

**Fix.** Those series are again for readers only. A new one, `simulation_stalled_seconds`, has what the alert needs. Its label `forecast` is fixed, and covers all
simulations with a priority above 0. Any token could already tell that one runs, because its own requests are then paced. The rule leaves out nodes that have no
leader, whose ledgers stand still.

**Tests.** `test_any_token_sees_that_a_forecast_is_stalled_and_nothing_else_of_it`, `test_another_users_simulation_is_refused_and_is_not_listed`.
[742](742-review-of-the-security-tests.md) ran the rule in Prometheus.

**Cost.** Operators replace one rule. A forecast that has failed keeps the alert on until it is cancelled or deleted.

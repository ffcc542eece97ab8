# 3660. The dashboard called a stalled or late cycle good

Status: current

Area: tools for operators

- **Found by.** An outside test of the dashboard.
- **How it showed.** It said "Committing." with no leader, and "On time" after an outage or for a batch that began between multiples of the lifetime.
- **Cause.** The verdict ignored the leader, summed only the present leader's times, and counted cycles from iteration 0.
- **Fix.** With no leader the run is stalled. The page adds its own clock, and never calls a cycle on time if part of it has no times. Cycles count from the oldest live batch, or from a fork's first commit.
- **Test.** `test_an_outage_stalls_a_run_and_counts_against_its_deadline`, `test_a_cycle_that_a_new_leader_took_over_is_not_called_on_time`, `test_a_cycle_begins_with_its_batch_or_its_fork`.
- **Cost.** Up to two small requests for history a second, for each open page.

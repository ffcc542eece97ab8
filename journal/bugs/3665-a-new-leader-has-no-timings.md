# 3665. A new leader has no timings

Status: current

Area: tools for operators

- **Found by.** An outside test of the dashboard.
- **How it showed.** After a change of leader, a cancel or a `set_aside`, the dashboard has no times for earlier iterations or blocks.
- **Cause.** Only the leader's scheduler has them, and the ledger has no clock.
- **Fix.** The leader keeps its measurements by simulation, and not by run. Every node also times the commits as they reach its ledger. The leader's and the answering node's estimates fill in what the leader has not measured, such as the commit that spans an outage. An open page keeps the blocks' costs. See [5400](../5400-every-node-times-the-commits.md).
- **Test.** `tests/cluster/test_timings.py`, `a_cycles_times_include_an_outage_in_which_the_leader_restarted`, `test_the_timings_so_far_stay` and `test_a_page_that_is_opened_after_an_outage_counts_it`.
- **Cost.** Each node keeps up to 1 kB for each simulation that has run.

# 5400. Every node times the commits

Status: current

**Problem.** Only the leader timed iterations. A dashboard that was opened after an outage of 35 s could not tell that a cycle had missed its deadline of 30 s ([3665](bugs/3665-a-new-leader-has-no-timings.md)).

| option | |
|---|---|
| the time of day in each commit | It survives any restart. But it changes the stored formats, and two leaders' clocks may differ. Not built |
| the leader's durations in the log | No leader measures an outage. Not built |
| every node times the commits as they reach its ledger | Chosen. It needs no message, and only one machine's monotonic clock |

A node has no estimate for a commit that was due before it started, or for a run that began and ended between two of its feeds.
If neither the leader nor the answering node has a time, the page says that the cycle may be late. The slowest iteration and the blocks' costs come from reports that only a leader gets, so a new leader has none until it commits.

## The dashboard's faults, and their tests

All are in `tests/browser/test_screens.py`.

| fault | `test_` |
|---|---|
| 1: green with no leader | `an_outage_stalls_a_run_and_counts_against_its_deadline`, `no_run_is_called_good_while_a_named_token_gets_no_status` |
| 2: on time after an outage | `a_page_that_is_opened_after_an_outage_counts_it`, `a_cycle_that_a_new_leader_took_over_is_not_called_on_time` |
| 3: a batch named by its sequence | `a_failure_names_its_batch_by_id` |
| 4: another simulation's pictures | `an_outage_stalls_a_run_and_counts_against_its_deadline` |
| 5, 9: north at the bottom; too few digits | `north_is_up_and_a_narrow_range_has_enough_digits` |
| 6: a cycle's start | `a_cycle_begins_with_its_batch_or_its_fork` |
| 7, 8: members; missing values | `members_and_fields_with_missing_values_are_drawn` |
| 10: a healthy node is blamed | `a_run_that_makes_way_blames_no_node` |
| 11: events come and go | `events_stay_when_another_node_answers` |
| 12: the link ends when offline | `a_link_goes_on_after_its_browser_was_offline` |
| 13: a token outside Latin-1 | `a_token_that_no_header_can_hold_is_refused` |
| 14: timings are lost | `the_timings_so_far_stay` |
| 15: an unshared simulation stays | `nothing_stays_of_a_simulation_that_may_no_longer_be_read` |

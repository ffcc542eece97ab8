# 6716. A met rule that is repeated after a booking gives another commit when the script runs again

Status: replaced by [7100](../7100-scripts-say-what-they-mean.md)

Area: the client

**Who found it.** An outside test of the client.
Harm: wrong answer. Promise: P99, P101. Regression since 1fa55793: yes.
**How it showed.** `run(100, stop=rule); run(10); observe(table, id=, at=20); run(100, stop=rule)` gives 6, 6, and the second time 6, 10. It is rare: 1 of 243 random scripts that were cut short in mid-run.
**Cause.** python/stratus/client/script_place.py `note_input` forgets `_met` for any batch. The ledger's `run_with_stop` keeps it until the booking has entered.

**Fix.** As in the ledger, only input for the next iteration ends a met rule.

**Test.** `test_a_met_rule_outlasts_a_later_booking_in_both_runs`.

One case stays, among the known issues: a rule that only the history has answered is unknown to the ledger. If the script then runs on and repeats the rule, it gets the newest commit, which meets the rule too. No fix was tried.

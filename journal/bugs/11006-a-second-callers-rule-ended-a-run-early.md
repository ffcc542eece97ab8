# 11006. A second caller's rule ended a run before the first caller's batch

Status: current

Area: forks and failed models

**Found by** an outside test of the life of a run.

**How it showed.** One client ran with `after=` a batch that was booked far ahead. Another sent a batch and gave the same rule with `after="newest"`. The run stopped at once, and the first client got `CancelledError`.

**Cause.** The second call replaced the first commit at which the rule may end the run. Only calls that name a commit kept the later of the two.

**Fix.** No call lowers that commit while its run lasts. Each caller is still told its own first commit, and finds its result in the history.

**Test.** `a_second_caller_of_a_rule_does_not_end_the_run_before_the_first_callers_commit`.

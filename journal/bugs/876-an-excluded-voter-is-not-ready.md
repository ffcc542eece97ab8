# 876. An excluded voter is not reported as ready

Status: current

Area: voters and members

**How it showed.** Consensus seed 63006909. A voter's port was closed for a second, so it was excluded. It then answered again, and the leader reported three ready voters.
The leader was stopped at that moment, and the other two waited for it.

**Cause.** A voter counted as ready if it was proven and lagged by less than 5 s. That also held for one that was still excluded, which completes no majority.

**Fix.** The leader leaves an excluded voter out of its report, and so out of `stratus status`, until the entry that makes it present has committed.

**Test.** `any_voter_may_stop_once_one_that_was_excluded_is_reported_ready`.

**Cost.** A voter that returns is listed up to 0.2 s later.

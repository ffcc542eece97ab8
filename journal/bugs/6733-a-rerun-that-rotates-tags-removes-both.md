# 6733. A finished script that rotates two tags removes both when it runs again, and fails each time

Status: current

Area: the client

**Who found it.** An outside check of a fix.
Harm: crash or hang. Promise: P99, P38, P4. Regression since 1fa55793: no.
**How it showed.** Each cycle gives `previous` the commit `status()["tags"]["analysis"]`, and moves `analysis`. A forecast then outruns the retention. Each later start raises `KeyError: 'analysis'`, although `tag("analysis", 10)` has returned. Commits 20 and 30 are left with only holds, which a later run ends. Before 6500 it exited with 0, with `previous` wrongly at 30. 1fa55793 raises `ExpiredError`, and loses commit 30.
**Cause.** python/stratus/client/keeping.py `tag` notes an expired commit's tag only in `_expired_tags`, which simulation.py `status` does not show.

**Fix.** The script is refused at its first `untag`, and with `move=True` at its first move to a commit from `status()`. It passes once it names its commits. See [7100](../7100-scripts-say-what-they-mean.md).

**Test.** `test_a_script_that_rotates_two_tags_keeps_both_when_it_runs_again`.

# 11611. A repeated script was refused its tag, or got another

Status: current

Area: the client

**How it showed.** An outside test of the client found both. A script that moved a tag along a run with `wait=False` was refused for good after a kill.
Another offered a tag commit 10 and then commit 5. The name meant 10 in its first run, and 5 in its second.

**Cause.** The handle took any commit beyond its own for a later part of the script, although it had asked for that run itself. And it forgot which commit it had given a name before.

**Fix.** A move is allowed to a commit that the handle has waited for, within a run that it has asked for up to the commit that it found. A name never goes back for the handle either.

**Test.** `test_a_script_that_moves_a_tag_along_its_run_goes_on_after_a_kill` and `test_a_tag_that_is_offered_an_earlier_commit_stays_in_both_runs`.

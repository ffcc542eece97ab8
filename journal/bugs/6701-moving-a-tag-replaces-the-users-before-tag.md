# 6701. Moving the tag `qc` deletes the user's own tag `qc.before`, and its commit expires

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: lost data. Promise: P4. Regression since 1fa55793: yes.
**How it showed.** A script tags commit 10 as `qc.before` and 20 as `qc`. A later job resumes with `initial`, and does `untag("qc"); tag("qc", 300); run(310)`. Nobody untagged `qc.before`, but it is gone, and so is commit 10.
Also, a repeated script that is killed between such a move and its first `run` leaves the tag on the newest commit for good, with a stray `.before`: no later handle moves it back.
**Cause.** python/stratus/client/keeping.py `Keeper.tag` and `catch_up` delete `name.before` without looking whose it is. It is a valid name for a user's tag. `_early_moves` lives only in the process. From the fix of 5743.

**Fix.** A hold has a name of its own kind, and later handles know it ([6500](../6500-tags-change-at-once.md)).

**Test.** `test_a_jobs_tags_hold_from_when_it_sets_them`, `test_a_hold_outlasts_its_script_but_not_a_later_run`.

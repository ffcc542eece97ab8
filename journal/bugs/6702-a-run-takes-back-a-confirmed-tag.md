# 6702. A `run` to an existing commit silently moves a confirmed tag back, also one that another client has set

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: lost data. Promise: P4, P35. Regression since 1fa55793: yes.
**How it showed.** A job resumes with `initial`, does `untag("best"); tag("best", 40)`, and gets the final state with `run(60)`, which is committed already. Other clients saw `best` at 40. After the `run` it is at 10 again, and 40 later expires.
If a colleague has meanwhile moved it to 45 with `stratus tag`, that is undone too, and 45 expires.
**Cause.** python/stratus/client/keeping.py `catch_up` takes any `until <= old_commit` as proof of a repeat, and restores `_early_moves` without looking where the tag is now. The new commit keeps no name. From the fix of 5743.

**Fix.** A run moves no tag ([6500](../6500-tags-change-at-once.md)).

**Test.** `test_a_jobs_tags_hold_from_when_it_sets_them`.

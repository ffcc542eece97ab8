# 6705. An `untag` or `set_retention` that has returned undoes another client's later call, and commits are lost

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: lost data. Promise: P35, P4, P5. Regression since 1fa55793: yes.
**How it showed.** 1. A job that resumed with `initial` calls `untag("storm")`. A colleague then runs `stratus tag s storm --iteration 20`, which succeeds. The job's next `run` deletes the tag, and 20 expires.
2. The job calls `set_retention(50)`. Another handle then sets `None` again. The job's next `run` sets 50, and old commits expire. Case 2 of 5745 is fixed only if the other client chooses a new value.
**Cause.** python/stratus/client/keeping.py `catch_up` compares values, so a later call that confirms the old tag or retention looks like no call.

**Fix.** No `untag` is put off, and the cluster counts the changes of a retention ([6500](../6500-tags-change-at-once.md)).

**Test.** `test_a_jobs_run_undoes_no_later_call_of_another`.

# 4718. A killed `files.write` leaves a hidden copy of every member, which no later call removes

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** other (disk fills: a whole ensemble for each kill)

**Promise:** P146 ("If the call is interrupted, repeat it"), P99

**How it showed:** The script is killed during `files.write`, as by a job's time limit, and repeats the call, which succeeds. `.member_00.nc.1a2b3c4d` and so on stay beside the members, at full size. An export clears its abandoned drafts.

**Cause:** python/stratus/durable.py, `_drafts` and `_draft_of`: the names are random, and only a `finally` deletes them.

**Control:** the first call is not killed.

**Fix.** `write` first deletes earlier drafts of its own targets.

**Test.** `test_a_write_removes_the_drafts_of_one_that_was_killed`.

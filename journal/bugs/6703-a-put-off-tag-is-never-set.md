# 6703. `tag` returns, but the tag is never set and its commit is lost, even after the job has run further

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: lost data. Promise: P4, P38. Regression since 1fa55793: yes.
**How it showed.** A job resumes with `initial` and begins with a fixed spin-up, `run(10)`, as in 5744.
1. It rotates two tags: `previous` takes the commit of `current` (200, past the retention), `current` takes the newest, and it runs on. `tag("previous", 200)` returns 200, but `previous` stays at 10, and 200 is lost.
2. It moves `current` to the newest commit, sends a new batch, and leaves the run to another program. The move is never made, and the commit expires.
**Cause.** python/stratus/client/keeping.py `catch_up` silently drops a move to a commit below `oldest`, although another tag keeps that commit, and then frees that other tag. 2: `repeated_tag` sends nothing, and only `run` makes up for it.

**Fix.** No `tag` is put off ([6500](../6500-tags-change-at-once.md)).

**Test.** `test_a_jobs_tags_hold_from_when_it_sets_them`.

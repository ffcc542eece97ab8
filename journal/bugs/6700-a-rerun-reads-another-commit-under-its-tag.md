# 6700. A script that runs again reads and exports a later cycle's commit under the tag that it has just set

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: wrong answer. Promise: P99, P38, P70. Regression since 1fa55793: yes.
**How it showed.** Each cycle does `observe; run(k); untag("analysis"); tag("analysis", k)`, and then reads `"analysis"` and exports it with `overwrite=True`. The script is killed after three cycles of four, and started again.
`tag` returns 10, 20, 30, 40, but the reads give 30, 30, 30, 40, and the sound exports of cycles 1 and 2 are replaced by commit 30. It exits with 0. A script that forks `"analysis"` in each cycle gets a `ConflictError` for good.
**Cause.** python/stratus/client/keeping.py `repeated_tag` passes the move over and only notes it in `_left_tags`. simulation.py `_state`, `_resolve` and `url` still ask the cluster what the name means, and not the keeper.

**Fix.** The tag really moves ([6500](../6500-tags-change-at-once.md)). If its commit has expired, the name means that commit to this handle.

**Test.** `test_a_repeated_tag_means_the_commit_that_it_was_given`.

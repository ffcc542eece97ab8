# 4742. Regression (5d65cb64): an extended script's `tag` returns without tagging, and the commit expires

Status: superseded by [6500](../6500-tags-change-at-once.md)

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** lost data

**Promise:** P4, P99

**How it showed:** Each cycle does `run(k); untag('analysis'); tag('analysis', k)` for 5 and 10, then a forecast runs to 30. The script runs again with one more cycle, 15. There `untag` really deletes the tag (10 < 15), and `tag('analysis', 15)` returns 15 but sends nothing. No tag is left, so 10 and 15 both expire. 6e6e6bac and 1fa55793 end with {'analysis': 15}.

**Cause:** python/stratus/client/simulation.py:572. `moved_tags` keeps the name after an `untag` that took effect (line 593), and `tag` is a no-op while `is_behind`.

**Control:** only the longer script runs.

**Fix.** `tag` is passed over only after an `untag` that was.

**Test.** `test_a_script_that_runs_again_sets_and_frees_the_tags_that_are_new`.

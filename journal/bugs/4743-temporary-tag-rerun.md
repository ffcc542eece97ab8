# 4743. Regression (5d65cb64): a script that tags a commit, reads it and untags it can no longer run again

Status: superseded by [6500](../6500-tags-change-at-once.md)

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** other (refused, and a tag leaks)

**Promise:** P99

**How it showed:** `for k in 5, 10, 15: run(k); tag('reading', k); read; untag('reading')`. On the second run the tag is put on 5, its `untag` is ignored with a warning, and `tag('reading', 15)` is a ConflictError. The tag stays on 5. It works in 6e6e6bac and 1fa55793.

**Cause:** python/stratus/client/simulation.py:590. `>= self._place.commit` takes a tag that this very handle has just created for one that the script kept later.

**Control:** the script runs once.

**Fix.** Only the tags that the handle found when it was made count as kept later.

**Test.** `test_a_script_that_runs_again_sets_and_frees_the_tags_that_are_new`.

# 5735. `verify` did not name the damaged second copy of a pinned state

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** It mended that copy in silence, and on a read-only cluster did nothing.

**Cause.** Only the states up to the archive's start were known to have a second copy.

**Fix.** Since 5709, so are the pinned states below the horizon of pruning. The state at the horizon may have been pinned since, so its copy is still added without a word.

**Test.** `test_verify_names_the_damaged_second_copy_of_a_tags_state`.

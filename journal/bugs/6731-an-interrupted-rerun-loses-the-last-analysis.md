# 6731. A script that is killed while it runs again loses its tagged commit at the next run

Status: current

Area: the client

**Who found it.** An outside check of a fix.
Harm: lost data. Promise: P4, P99. Regression since 1fa55793: no.
**How it showed.** Cycles of `observe; run(k); untag("analysis"); tag("analysis", k)` for 10, 20, 30, then `run(300)`. The script is started again, and killed after its first cycle. Only `stratus:holds-30-at-300` is left. A job then runs to 310, through `cluster.simulation` or `cluster.open`. The whole script runs once more and exits with 0, but there is no tag, and commit 30 has expired. Before 6500, both cases kept the tag and the commit.
**Cause.** python/stratus/client/keeping.py. `untag` deletes the tag, and `tag` of an expired commit sets none. `catch_up` of any handle that begins at the start releases other scripts' holds. `_ended_holds` takes any later commit for the end of a hold, so `untag` frees it, though no script has got back to that commit.

**Fix.** There are no holds. A handle that is behind cannot remove a tag that it found, and `move=True` never moves one back. See [7100](../7100-scripts-say-what-they-mean.md).

**Test.** `test_a_repeat_that_is_killed_loses_no_tag_at_a_later_run`.

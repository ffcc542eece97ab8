# 6732. A script that tags its background reads the forecast under that tag when it runs again (5743 is back)

Status: current

Area: the client

**Who found it.** An outside check of a fix.
Harm: wrong answer and lost data. Promise: P99, P4. Regression since 1fa55793: no.
**How it showed.** At commit 10: `observe(id=); untag("background"); tag("background"); run(250); run(300)`, then the forecast less `read("background")`. The first run gives 290, and the second 0, with exit 0. The tag stays at 300, and commit 10 has only a hold. `tag("background", sim.committed)` does the same. Both were right before 6500.
If the first run is killed at 250, the second gives 50, and commit 10 is lost. That was so before 6500 too.
**Cause.** python/stratus/client/keeping.py `default_commit` needs `has_run`, although the resent batch has put `place.commit` at 10. Nothing moves the tag back any more. 5743's test, `test_a_script_that_tags_the_newest_commit_first_can_run_again`, now requires the moved tag, and the known issues do not list it.

**Fix.** A handle that is behind cannot remove a tag that it found, or move one before it has reached the commit that it found. See [7100](../7100-scripts-say-what-they-mean.md).

**Test.** `test_a_script_that_tags_the_newest_commit_first_can_run_again`.

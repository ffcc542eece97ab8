# 5306. The service did not notice that its operator had ended a stop with `set_aside`

Status: current

Area: the cycling service

**Who found it.** An outside check of this round's fixes.

**How it showed.** A later restore with `--at` deleted sound results of `--forecast`, which the fix 5737 had left suspect. And when the cycle was repeated, the service exited for the same file again.

**Cause.** The journal had only the service's own decisions.

**Fix.** A session that finds the simulation sound clears the suspicion, but for what a restore has given up. It also records the batches that were set aside at the newest commit.

**Test.** `test_a_result_that_may_have_spoilt_the_state_is_made_again_after_a_restore[True]`.

**Later.** The newest commit was not enough if the operator also ran that cycle. The journal now has the commit up to which it has looked, and an upgraded one begins at 0.
The test is `test_a_set_aside_is_repeated_although_its_cycle_was_finished_by_hand`.

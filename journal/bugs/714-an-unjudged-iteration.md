# 714. An iteration with a large batch opened before it was judged

Status: current

Area: memory

**How it showed.** `a_replay_that_nears_a_batch_which_does_not_fit_is_not_restarted_again_and_again` failed on one seed, after other changes had shifted its timing.
A replay opened an iteration whose batch did not fit, and was restarted one entry later.

**Cause.** Admission reviews a run before the entry's commits. A commit moves the window on by one iteration, so the same entry could open one whose rows the review had not counted.

**Fix.** Where memory is short, an iteration at which new batches begin opens only if it was within the window that the review judged (`coordinator/run_scheduler.rs`).

**Test.** That scenario, unchanged. Its seed 5 fails without the fix.

**Cost.** Where memory is short, such an iteration opens one entry later. Where it is not short yet, the iteration may still open, and the next review restarts the run if it does not fit.

# 701. A restart for memory caused the next one

Status: current

Area: memory

**How it showed.** A random simulation failed with "a node spins": its log had a plan, an opening and a restart, without end. A scenario
with large workspaces and crowded rows shows 70 restarts a second, in a narrow range of `--memory`.

**Cause.** A restarted run has its checkpoint's plan again, which needed little. Its new plan was accepted at once, by a sum that left out
the workspace. The next review counted the workspace, found that the open iterations did not fit, and restarted the run.

A second cycle was found by reading. A forecast whose batch is unreachable gives way to other runs after 20 s. That restarts it, and the
restart counted as progress, so it took the memory back at once. An experiment with iterations of over 20 s never committed.

**Fix.** Correcting the sum would have left two estimates that must agree. The rules changed instead (`coordinator/admission.rs`):

- A new plan opens iterations without a review only if every run still has room for its widest window.
- Iterations that do not fit are abandoned only by the review after a change that no restart can cause: of the nodes, of a run's rows, or a step that was crowded out.
- A restarted run has been stalled for as long as the run that it replaces.

**Tests.** `a_plan_that_needs_more_than_the_one_before_does_not_restart_its_run` and
`a_forecast_that_waits_for_its_batch_does_not_keep_restarting_a_slow_experiment` fail without the fix.

**Cost.** Where memory limits any window, a new plan opens one entry later.

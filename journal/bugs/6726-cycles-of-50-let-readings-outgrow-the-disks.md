# 6726. Run in cycles of 50, a simulation's readings still outgrow the disks, and every node then fails every few seconds

Status: current

Area: copies and disks

**Who found it.** An outside check of a fix.
Harm: other. Promise: P58. Regression since 1fa55793: unknown.
**How it showed.** Three disks of 2276 KiB, a probe of 3,500 points, `run(50)` and then `run(100)`. The run went on to commit 99, whose readings do not fit. All three nodes then had a failed write about every three seconds, and were `late` most of the time. The status said only now and then that the disks are full. One `run(100)` pauses at 49, and the nodes stay up. The readings stayed readable.
**Cause.** A gap in the fix of 6200. `check_space_to_reach` in `ledger/src/data/run_space.rs` is asked only at the commit before a checkpoint, and counts readings only up to `sim.until`. A run that ends on an anchor passes it with room for one reading, and the next run makes 49 commits with no check.

**Fix.** A request to run further, and a new probe, are refused with 503 unless the readings up to the next anchor fit. So every commit's readings are judged, either then or at the anchor before.
Counting 50 readings at every anchor was rejected: it would stop a last run that fits, and miss a run that begins between two anchors.

**Tests.** `a_run_that_goes_on_from_any_commit_is_refused_if_its_readings_do_not_fit` and `a_probe_is_refused_if_the_readings_of_a_run_under_way_would_not_fit`.

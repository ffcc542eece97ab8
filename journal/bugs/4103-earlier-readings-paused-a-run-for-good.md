# 4103. Earlier readings paused the run that would have freed the disks

Status: current

Area: copies and disks

**Who found it.** A reading of the fix for [3207](3207-probe-paused-a-run-on-full-disks.md).

**How it showed.** Once a simulation's readings had a twentieth of the disks, and batches had overfilled them as after a lost machine, its run stood before the anchor after which those batches would expire.

**Cause.** The check counted the batches as if they would stay.

**Fix.** The run also goes on if the excess lies in its own inputs, and the readings until those expire fit half of the slack.

No fix is possible for the rest. Readings are confirmed data, and stay for the simulation's life, so an endless run with a probe fills any disks. It has to pause before it does (P58), says why, and goes on once there is room.

**Tests.** `earlier_readings_do_not_pause_the_run_that_makes_the_batches_expire`. `on_full_disks_only_readings_that_do_not_fit_pause_a_run` requires the pause.

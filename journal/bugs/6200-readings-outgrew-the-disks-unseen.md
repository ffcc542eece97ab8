# 6200. A run's readings outgrew the disks, and the run did not pause

Status: current

Area: copies and disks

**Who found it.** CI, with `test_readings_that_fill_the_disks_pause_their_run_until_a_machine_is_added`.

**How it showed.** The status never said that the disks are full. With slow flushes, a run that should have paused before commit 250 crept on to 560 in 300 s, and its disks failed every four seconds.
In other runs the pause ended by itself. On busy cores with slow flushes, 6 of 52 runs failed: one in the first way, and five in the second. None of 40 failed with usual flushes.

**Cause.** The reservation missed readings in three ways.

- They counted only once they were sealed. After one late seal they no longer fitted, so no seal succeeded again, and the reservation never grew.
- While one of three machines was late, two copies were compared with three disks, so the run passed its anchor.
- If the coming readings did not fit, the run still went on if its anchor alone did.

**Fix.** Readings are reserved from their commit on, and judged with all the copies that they will have. A run passes an anchor only if the readings up to the next one, or to its end, fit.
Anchors that are about to expire do not count against them, so that a slow repair causes no brief pause. With the same slow flushes, 100 of 100 runs now pause at commit 199.

**Tests.** The same test, unchanged. `a_run_pauses_before_its_readings_outgrow_the_disks_however_late_they_are_sealed` and `a_late_machine_makes_no_room_for_readings`.

**Cost.** A run with a probe pauses earlier. Storage format 10 has one more number for each simulation.

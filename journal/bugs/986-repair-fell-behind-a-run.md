# 986. Repair fell behind a run for good

Status: current

Area: checks and costs

**How it showed.** In three audits on a busy machine, `lacking_copies` did not return to 0 within 120 s ([978](978-a-fourth-check-from-outside.md)).

**Cause.** Beside a run, repair rests for four times as long as a copy took, to spare the link. That time included the waits for a disk and a processor,
which are nearly all of it for a small block. In the simulator, with flushes of 0.25 s, a repair took 140 s beside a run and 28 s without.

**Fix.** Once repair has had work for 10 s without a break, it counts at most the time that the copy's bytes take at 10 MB/s. That repair now takes 41 s.
We first tried this for every block at all times. It broke `repair_leaves_most_of_the_time_to_a_run`, so a short repair rests as before.

**Test.** `repair_that_is_behind_does_not_rest_for_a_slow_disk`, and the planted bug `repair-rests-for-a-slow-disk`.
Both seeds of the memory profile reached 0 with this fix. They did so without it too, after [716](716-a-drain-waited-for-other-work.md) and at a lower load, so the audits do not show which fix mattered.

**Cost.** A long repair takes more of the disks' time from a run, and more than a fifth of a link that is slower than 10 MB/s. Nobody has attacked this fix.

# 3207. One probe paused a run for good once batches had filled the disks

Status: current

Area: forks and failed models

- **Who found it:** An outside test of the storage.
- **How it showed:** A run with a probe of 8 bytes stood before its next anchor, and the batches could expire only after it.
- **Cause:** With any probe, an anchor that only replaced the oldest needed the room of a whole state.
- **Fix:** It needs room only for the readings, which may use half of the slack. A batch leaves room for 200 commits of readings.
- **Test:** `on_full_disks_only_readings_that_do_not_fit_pause_a_run`.
- **Cost:** A simulation with large probes has its batches refused slightly sooner.

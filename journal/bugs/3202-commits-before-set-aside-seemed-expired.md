# 3202. Commits from before a `set_aside` seemed to have expired

Status: current

Area: forks and failed models

- **Who found it:** Outside tests of the storage and of the client.
- **How it showed:** A series left them out. Diagnostics, `fork(later_batches=True)` and a reader with a lease were told that they had expired. So was a recall, while the archive lagged.
- **Cause:** They belonged to a hidden simulation, which these routes did not look for.
- **Fix:** [One simulation keeps one record](../3200-set-aside-keeps-the-simulation.md). For folders of format 9, series and diagnostics now look there.
- **Test:** `tests/cluster/test_set_aside.py`, `tests/formats/test_recordings.py`.

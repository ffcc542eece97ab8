# 3204. After `set_aside` a simulation counted twice against disks and quotas

Status: current

Area: forks and failed models

- **Who found it:** Outside tests of the storage and of the client.
- **How it showed:** A forecast that had fitted paused for good, a shorter retention freed nothing, and `set_aside` was refused for simulations that nobody could see.
- **Cause:** The hidden simulation was reserved, charged and expired by itself.
- **Fix:** [One simulation keeps one record](../3200-set-aside-keeps-the-simulation.md).
- **Test:** `tests/archive/test_set_aside.py`, `what_was_set_aside_leaves_the_disks_with_the_commit_before_it`.

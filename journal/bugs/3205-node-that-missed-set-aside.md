# 3205. A node that missed a `set_aside` answered from the old simulation

Status: current

Area: forks and failed models

- **Who found it:** Outside tests of the storage and of the client.
- **How it showed:** A node that had been paused denied an acknowledged batch, a tag and the newest readings.
- **Cause:** It resolved the path before it synced, and so found the hidden simulation.
- **Fix:** [One simulation keeps one record](../3200-set-aside-keeps-the-simulation.md).
- **Test:** `tests/cluster/test_set_aside.py` requires that the instance stays the same. `scenarios/set_aside.rs` pauses nodes.

# 3206. The archive forgot the commits from before a `set_aside`

Status: current

Area: forks and failed models

- **Who found it:** An outside test of the archive.
- **How it showed:** A later archive lacked their tags, and a prune deleted them within the retention. A take-over was refused, and a removed reader kept a recalled copy.
- **Cause:** Each looked at one simulation's id or oldest commit, and `set_aside` had changed both.
- **Fix:** [One simulation keeps one record](../3200-set-aside-keeps-the-simulation.md). In a folder of format 9, a new archive begins with the oldest hidden simulation.
- **Test:** `tests/archive/test_set_aside.py`, `tests/formats/test_recordings.py`.

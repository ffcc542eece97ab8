# 3201. Reading a probe after `set_aside` crashed nodes, or gave other iterations

Status: current

Area: forks and failed models

- **Who found it:** Outside tests of the storage and of the client.
- **How it showed:** A probe was added to a failed simulation, and another after `set_aside`. Reading the second panicked node after node, or gave readings under the wrong numbers.
- **Cause:** Probes were taken to begin in the order in which they were added. The gateway sliced rows unchecked, and the client numbered them by itself.
- **Fix:** A commit has the readings of every probe up to the newest that has begun. The gateway checks each row, and the answer names its first iteration.
- **Test:** `tests/cluster/test_set_aside.py`. `tests/formats/test_recordings.py` reads such a probe of format 9, whose first readings were never recorded.

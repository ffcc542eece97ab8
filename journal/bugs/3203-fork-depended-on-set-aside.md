# 3203. A fork depended on whether it was made before or after `set_aside`

Status: current

Area: forks and failed models

- **Who found it:** Outside tests of the storage, the client and the archive.
- **How it showed:** A fork of the last good commit had the bad batch before, and lacked it afterwards. After a restore an earlier fork lost it part of the way. The archive could not give such a fork's first commit, and repeating a fork was a conflict.
- **Cause:** A mark was applied to commits from before it, and the parent had a new id in the ledger.
- **Fix:** A fork and the archive take the batch as it was acknowledged. A fork takes later marks only with `later_batches`.
- **Test:** `tests/cluster/test_set_aside.py`, `tests/archive/test_set_aside.py`, `scenarios/set_aside.rs`.

# 6727. An archive that has returned to a snapshot is still called current, if the simulation that lost files is idle

Status: open

**Who found it.** An outside check of a fix.
Harm: lost data. Promise: P82. Regression since 1fa55793: unknown.
**How it showed.** A simulation is archived after a snapshot, and then stays idle. The folder returns to the snapshot, and a new simulation runs. `archive.wait` returns, the status is current with no error, and the idle one has `archived` 50. The whole restore fails, and works only with `--without` the idle one. `verify` does name the files. Control: no snapshot is put back. It showed in one run of one, and the control has not been run.
**Cause.** The fix of 6721 checks only in `Folder::append`. `write_catalog` (archive/src/catalog.rs) lists manifests that are gone, and does not notice that the newest catalog is older than the last that the ledger has recorded.

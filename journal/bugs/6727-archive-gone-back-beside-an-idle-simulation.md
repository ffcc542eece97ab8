# 6727. An archive that has returned to a snapshot is still called current, if the simulation that lost files is idle

Status: current

Area: the archive

**Who found it.** An outside check of a fix.
Harm: lost data. Promise: P82. Regression since 1fa55793: unknown.
**How it showed.** A simulation is archived after a snapshot, and then stays idle. The folder returns to the snapshot, and a new simulation runs. `archive.wait` returns, the status is current with no error, and the idle one has `archived` 50. The whole restore fails, and works only with `--without` the idle one. `verify` does name the files. Control: no snapshot is put back. It showed in one run of one, and the control has not been run.
**Cause.** The fix of 6721 checks only in `Folder::append`. `write_catalog` (archive/src/catalog.rs) lists manifests that are gone, and does not notice that the newest catalog is older than the last that the ledger has recorded.

**Fix.** The ledger remembers its newest catalog, and the eight simulations whose manifests were last reported. A snapshot that has those files has all earlier ones. They are looked for before each catalog, after each manifest, with the status of an idle cluster, and every 30 s.
A manifest also waits until every file of its parts is found, and lost parts are written again. Looking at every simulation was rejected: a sweep of forks writes a catalog for each fork.

**Test.** `test_an_archive_that_has_gone_back_is_not_current_though_its_simulation_is_idle`, `test_files_that_the_archive_loses_before_their_manifest_are_written_again`.

**Cost.** Up to ten small requests for each manifest and catalog, and one for each chunk and batch.

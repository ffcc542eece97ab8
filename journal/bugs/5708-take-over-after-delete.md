# 5708. A take-over lost the later commits of a simulation that was deleted after the backup

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** A simulation ran on after a backup, was archived, and was deleted. After the return to the backup and `--take-over`, no command reached its later commits.

**Cause.** Branches were made only of the last catalog's listings. A deleted simulation has a record instead, which is hidden while a catalog lists the same history.

**Fix.** The first catalog of a term also compares the ledger's simulations with their last records. That holds for a rescue too.

**Test.** `test_a_simulation_that_was_deleted_after_a_backup_keeps_its_later_commits`.

**Cost.** Each restart lists `deleted/` once.

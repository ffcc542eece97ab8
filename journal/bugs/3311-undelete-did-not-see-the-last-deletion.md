# 3311. `undelete` did not see the last deletion

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** Just after a delete it brought back an older simulation of that name. A reader who was removed just before the delete came back too.
- **Cause.** It read the records without waiting for the catalog that was due, and took the settings from the last manifest.
- **Fix.** Listing the deleted simulations first writes that catalog. The ledger keeps a deleted simulation's lineage and settings until then. Deletions are ordered by the log, and not by clocks.
- **Test.** `test_a_name_stands_for_the_last_deletion_with_its_last_readers`.
- **Cost.** `undelete` may wait for two catalogs.

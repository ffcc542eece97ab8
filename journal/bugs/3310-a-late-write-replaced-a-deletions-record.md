# 3310. A late write replaced a deletion's record

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** `undelete` gave commit 20 in place of 120.
- **Cause.** Each deletion of a simulation wrote the same name.
- **Fix.** A record's name has its term and index, and the last counts.
- **Test.** `test_a_record_that_arrives_late_does_not_replace_a_newer_one`.

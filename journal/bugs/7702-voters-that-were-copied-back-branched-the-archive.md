# 7702. Voters that were copied back branched off their archive in silence

Status: current

Area: the archive

**Who found it.** A staged history of three machines.
Harm: lost data. Promises: P2, P21.

**How it showed.** Two machines were copied back to commit 3 while the third was off. The cluster went on from 3, and called the archive, which had commit 6, current.

**Cause.** The fix of 4401 treated every ledger that lacks manifests as a rescued one.

**Fix.** Each epoch compares the ledger with the archive before it takes work ([7700](../7700-ask-the-archive-before-going-on.md)).

**Test.** `test_voters_that_were_copied_back_refuse_work_until_they_take_the_archive_over`, `a_new_epoch_takes_no_work_and_continues_no_run_before_it_has_read_its_archive`.

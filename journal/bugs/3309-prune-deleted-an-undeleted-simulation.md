# 3309. Prune deleted an undeleted simulation

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** An undelete succeeded during a prune, which then deleted the folder. Later commits were reported as archived.
- **Cause.** Prune chose its folders once, and nothing recorded them.
- **Fix.** The ledger and a catalog list the released folders until they are gone. The ledger refuses to undelete those, and refuses a list that was read before the last undelete. A restore copies the list.
- **Test.** `test_of_a_prune_and_an_undelete_only_one_takes_effect`.

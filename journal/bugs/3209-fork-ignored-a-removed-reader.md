# 3209. A fork ignored that a reader had been removed

Status: current

Area: forks and failed models

- **Who found it:** Outside tests of the client and of operations.
- **How it showed:** A fork at a node that lagged inherited the old retention and readers. A fork that waited behind a forecast gave a removed reader a later commit.
- **Cause:** The definition and the right to read were taken before the sync and the wait.
- **Fix:** Both are taken after them, also for readings, history, diagnostics and waits. The ledger checks the readers again as it applies the fork.
- **Test:** `a_reader_who_was_removed_while_a_fork_waited_gets_nothing_of_it`.

# 3301. Prune gave up the retention after a restore

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** After a restore, `prune` deleted commits within the retention, even with `retention=None`. It did the same after `set_aside`.
- **Cause.** It took the oldest anchor on the disks for the start of the retention.
- **Fix.** It asks `Ledger::promised`, and the ledger checks the horizon again when it logs it.
- **Test.** `test_neither_prune_nor_unset_gives_up_what_a_restored_simulation_keeps`, and the ledger's `a_pruning_is_refused_if_the_retention_has_grown_since_it_was_planned`.
- **Cost.** A restored simulation keeps as many files as the original did.

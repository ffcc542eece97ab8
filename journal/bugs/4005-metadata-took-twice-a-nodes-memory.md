# 4005. Metadata within the quotas took twice a node's memory

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** Six users with 92 MB of attributes took nodes of 256 MiB to 555 MiB.

**Cause.** The limits on `ledger_bytes` were constants. The pool counted one copy of the ledger, where that peak shows 5.8, and nothing for a simulation that was not loaded.

**Fix.** The pool and admission count six copies, of every simulation (`ledger/data/metadata_memory.rs`). One copy may take a sixteenth of the smallest node. A user's default is a quarter of that, and all ordinary users get three quarters. Nobody can add a simulation, a fork or a probe beyond the whole. Batches, runs and restores of exempt simulations are not refused for it, so that it cannot stop a forecast or a recovery.

**Test.** `test_metadata_within_the_quotas_fits_a_node`, where the nodes now peak at 116 MiB, and `test_an_administrators_metadata_fits_a_node_even_if_nothing_is_loaded`.

**Cost.** Under 1 GiB a user has less than 16 MiB, and under 2 GiB all have less than 96 MiB. One small node lowers the limits of the whole cluster.

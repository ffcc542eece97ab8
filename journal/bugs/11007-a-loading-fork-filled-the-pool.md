# 11007. A fork that was loading counted as 2^64 bytes of the pool

Status: current

Area: security and limits

**Found by** an outside test of the ledger and its quotas.

**How it showed.** An administrator forked a simulation with `keep_every`, with other fields. While the fork was loading, ordinary users' batches were refused on empty disks.

**Cause.** A loading simulation has no commit, and the charges took its newest to be 0. A fork's or a restore's first commit is later, so the count of the kept commits between the two wrapped round.

**Fix.** Charges, reservations and stop rules ask `Simulation::newest`, which is the commit that is being loaded. Old entries still count from 0.

**Test.** `a_forecasts_fork_that_is_still_loading_takes_only_its_own_size_from_the_pool`.

# 4750. One user's leases hold three times their disk quota, and every other user is refused

Status: current

Area: copies and disks

**Who found it.** An outside check of a fix.

**Harm:** other (all ordinary users' batches are refused for as long as one user reads). Plain use, no fault, default quotas. **A regression of 4100**: 6e6e6bac takes bob's batch.
**Promise:** P61 (one user cannot pass a quota).

**How it showed.** Three nodes of 100 MB; the quota is 67.5 MB. Ada cycles her own simulation with batches within her quota, and keeps each cycle's `sim.read()` open. After three cycles and a bit she holds the whole pool of 202 MB,
while `limits` says that she uses 2.4 MB. Bob, who holds 0.9 MB, gets 503 "over their shared limit ... wait for the readers of expired commits". Neither his error nor `limits` names her.

**Cause.** crates/ledger/src/users/charges.rs:276-281 (`recount`) charges what only leases keep to nobody, also when the reader *is* the owner, so her quota is free again after each cycle. users/quota.rs:379 charges it to everybody's pool.
data/leased_spans.rs:151 allows three spans of any size for each simulation, and a user may have 256 simulations. Charging a span to `Lease::user` would bound it.

**Fix.** While spans pass their share of the disks, those of a user's leases count against that user's limit when they add anything. The refusal says so.

**Tests.** `on_short_disks_what_leases_keep_counts_against_their_own_user`.

**Cost.** Such a user's batches get 507 until they drop their Datasets. `limits` does not show this charge.

# 3724. A reader's lease keeps expired batches charged to the owner, if they had their own lifetime

Status: current

Area: copies and disks

- **Who found it:** An outside test of the core.
- **Class:** other promise (plain use)
- **Promise:** P61, P58
- **What a user sees:** Bob, with a read token, keeps a Dataset of Ada's old commit open. Her expired batch with `lifetime=1` stays in her `disk_bytes`, and her next batch gets 507. With the model's lifetime it is not charged. From reading, those parcels are also left out of the spans' share of the disk.
- **Cause** (1fa55793): `crates/ledger/src/data/leased_spans.rs:51`: `take_while(first <= end)` assumes cohorts are ordered by `first`, but they are ordered by lifetime first.
- **Showed:** 3 of 3; the control passes
- **Fix:** From format 10 every cohort is examined. Those parcels now also count in the spans' share of the disk.
- **Test:** `test_a_batch_with_its_own_lifetime_that_only_a_lease_keeps_is_not_charged`.

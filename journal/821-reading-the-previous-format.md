# 821. Reading the previous format

Status: current, and extended by 1410

**Problem.** Fixes need new fields and rules in the ledger, and folders of 0.2.0 must still open. postcard has no optional fields.
Voters replay their logs from snapshots of different ages, so a rule that changed for old entries would make them diverge.

**Decision.** Snapshots and entries begin with a tag, and the ledger applies each entry by the rules of that entry's format.
[Contributing](../CONTRIBUTING.md#change-a-format) says how to use this. A second copy of every type for the old format was rejected for its size.

- A new field could take different values in replays from different snapshots. So all new fields are reset before the first new entry.
- Until then the ledger is hashed in the old format, so the checksums in an old log still match.
- Quotas always measure a definition in the old format, so an upgrade changes nobody's usage.

**Tests.** Those in `log/format.rs` and `superblock.rs`. The golden folder's test also requires that no voter reports a wrong checksum.

**The cost** is three bytes for each entry, one copy of the ledger at the upgrade, and a stop of the whole cluster to upgrade.

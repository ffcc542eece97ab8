# 3768. `verify` calls a sound, pruned archive damaged once the retention reaches behind the pruning

Status: current

Area: the archive

- **Who found it:** An outside check of a fix.
**Class.** false alarm

**Promise.** P155, P157

**What a user sees.** Prune, and then lengthen the retention, or `restore --at` a commit near the oldest. `verify` says "the archive is damaged" for each state and batch that prune rightly deleted, and writes `zarr.json` again for states that have no chunks.

**Cause.** Fixes 3301 and 3325. crates/archive/src/prune.rs:54 gives `verify` a `Promised` whose `from` is newest minus retention, with no regard to `lineage.pruned.before`. `first_only_archived` in ledger/src/archive/promised.rs has that clamp, and `take_unneeded` lacks it.

**Does 1fa55793 have it?** No.
- **Fix:** `verify` passes over what pruning has deleted.
- **Test:** `test_pruning_spares_the_tags_and_the_last_two_states`

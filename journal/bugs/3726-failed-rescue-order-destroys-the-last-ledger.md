# 3726. A survivor that cannot store the rescue's order restarts anyway, and the last ledger is gone

Status: current

Area: tools for operators

- **Who found it:** An outside test of the core.
- **Class:** lost data (a failing write during a rescue with no voter left)
- **Promise:** P118, P56
- **What a user sees:** `stratus rescue --confirm` says 'the folder cannot be changed'. The node has already replaced its process. The next attempt says 'none has a ledger', so nothing can ever be rescued, though the records are still on the disk. Staged with RLIMIT_FSIZE.
- **Cause** (1fa55793): `crates/node/src/rescue.rs`, `obey`: `must_restart.notify_one()` runs whether or not `store_order` succeeded.
- **Showed:** 2 of 2; the control passes
- **Fix:** A node stores the order first. If that fails, it keeps its process, its log and its code, so the command can be repeated.
- **Test:** `test_the_last_ledger_outlasts_a_failed_order_and_a_new_installation`

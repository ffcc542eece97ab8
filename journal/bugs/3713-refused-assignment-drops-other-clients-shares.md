# 3713. An `assign` that gets a conflict deletes the confirmed shares of other clients

Status: current

Area: the client

- **Who found it:** An outside test of the core.
- **Class:** wrong answer (plain use by several clients)
- **Promise:** P20 (a 409 changes nothing), P93
- **What a user sees:** Share 0 of 2 is confirmed. Somebody calls `assign` with that id, other values and no `part=`, and rightly gets a ConflictError. Share 1 then returns None, like share 0. Neither client had an error, and the iteration runs without the assignment. Any other failure of the whole call (Ctrl-C, a timeout) takes the same path.
- **Cause** (1fa55793): `python/stratus/client/assignment.py:59-63` sends DELETE after any exception if `part is None`; `discard_draft` (`crates/ledger/src/data/assignment.rs`) drops the draft whatever its source.
- **Showed:** 3 of 3; the control passes
- **Fix:** A call that fails drops the draft only if none of its pieces is confirmed, which the ledger decides.
- **Test:** `tests/cluster/test_shares.py`.

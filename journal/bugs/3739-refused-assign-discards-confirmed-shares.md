# 3739. An `assign` that is refused discards the shares that other clients had confirmed

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** lost data, in plain use by several clients
- **Promise:** P20, P93 and P80
- **What a user sees:** Client 0 sends its share with `part=(0, 2)`. Another client assigns other values under that id with no `part`, and rightly gets `ConflictError`. Client 1 then sends the last share. Both shares' calls return `None` with no error, and the assignment never exists: the next iteration runs on the old field. It showed 11 times in 27 such races of a load test.
- **Cause:** `client/assignment.py:63` sends `DELETE` after any exception if `part is None`, also after a conflict. The route (`crates/http/src/routes/assignments.rs`, `discard`) names no source, so it drops a draft of another source.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it leaves out the refused call.
- **Fix:** That of [3713](3713-refused-assignment-drops-other-clients-shares.md), which is the same bug.
- **Test:** `tests/cluster/test_shares.py`.

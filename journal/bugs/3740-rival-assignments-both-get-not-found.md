# 3740. Two clients that assign other values under one id both get `NotFoundError`

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use by two clients
- **Promise:** P93, P20 and P67
- **What a user sees:** One should get an `Ack` and the other a `ConflictError`. Often both fail with `NotFoundError`, and nothing is assigned: 15 of 44 such races in a load test.
- **Cause:** A piece of another source drops the unconfirmed pieces (`crates/ledger/src/data/assignment.rs:223`), so the clients undo each other until `MAX_ATTEMPTS` (`client/assignment.py:17`), and the 404 escapes.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it gives both the same values.
- **Fix:** A client waits for a random time between attempts, so that one wins. If none does, the error is a conflict.
- **Test:** `test_an_assignment_whose_pieces_a_rival_keeps_displacing_is_a_conflict`.

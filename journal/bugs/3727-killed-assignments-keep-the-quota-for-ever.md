# 3727. A script that is killed in `assign` leaves pieces that are charged for ever, and cannot be found

Status: current

Area: copies and disks

- **Who found it:** An outside test of the core.
- **Class:** other promise (a killed client)
- **Promise:** P99, P58
- **What a user sees:** After two kills 400 MB stay in Ada's `disk_bytes`, the simulation lists no batch, and the same `assign` gets 507. The ids were random, and no route lists drafts, so she cannot DELETE them. Only deleting the simulation frees them, since a 17th draft needs room too. Related to the known `an_assignment_that_cannot_fit...`, where the id is known and a rerun reuses it.
- **Cause** (1fa55793): `python/stratus/client/simulation.py:175` (random id) and `client/assignment.py:59` (cleanup only in-process); `crates/ledger/src/data/assignment.rs` lets no draft lapse.
- **Showed:** 2 of 2; the control passes
- **Fix:** The leader drops a draft's unconfirmed pieces and parts ten minutes after the last arrived. Confirmed shares stay, since their clients have been told so.
- **Test:** `the_pieces_of_a_client_that_has_gone_lapse_but_not_a_confirmed_share_or_a_slow_clients`.
- **Cost:** A client that sends nothing for ten minutes has to send its pieces again.

# 3712. Shares of an assignment to another member or field get the first one's Ack, and are never applied

Status: current

Area: the client

- **Who found it:** An outside test of the core.
- **Class:** lost data (plain use, with an id that is used twice)
- **Promise:** P80, P20, P93
- **What a user sees:** After `assign({'u': X}, id='a', member=0, part=...)` is complete, every share of `assign({'u': X}, id='a', member=1, part=...)` returns an Ack, and member 1 is never assigned. The same with another field that has equal values (`{'t': 5}`, then `{'q': 5}`). Without `part=` it is a ConflictError.
- **Cause** (1fa55793): `crates/protocol/src/gateway/assign.rs:72-74` compares only `source` for a share, and not `of.fields`; `python/stratus/client/assignment.py:34` hashes neither the names nor the member. The Ack should keep a hash of the fields that a share can be compared with.
- **Showed:** 3 of 3; the control passes
- **Fix:** The acknowledgment keeps a hash of the source and the fields together. One of format 9 has only the source, and is compared as before.
- **Test:** `tests/cluster/test_shares.py`.

# 3714. With over 16 members sent in shares, every assignment can vanish with no error

Status: current

Area: the client

- **Who found it:** An outside test of the core.
- **Class:** wrong answer (plain use; http.md states the limit of 16, reference.md does not)
- **Promise:** P80, P93
- **What a user sees:** Two clients each loop over 20 members with `assign(member=k, id=..., part=(i, 2))`. If one is over 16 members ahead, each new draft evicts the one that is wanted next. All 40 calls return None, which is also the normal answer of a share, and the run keeps all 20 old members.
- **Cause** (1fa55793): `crates/ledger/src/data/assignment.rs:211-212` drops the idlest draft even if it has confirmed pieces. It should refuse the 17th (429 or 507), or rely on the quota, and never drop a confirmed share in silence.
- **Showed:** 3 of 3; the control (16 members) passes
- **Fix:** Only drafts with no confirmed piece count towards the 16, or are displaced. The quota bounds the others.
- **Test:** `tests/cluster/test_shares.py`.

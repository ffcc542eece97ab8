# 3741. Assigning over 16 members with `part=` silently loses shares

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** lost data, in plain use. http.md states the limit of 16; the client guide does not, and no call fails
- **Promise:** P93 and P80
- **What a user sees:** Two clients each send their share of 20 members, with `assign(fields, f"m{k}", member=k, part=(i, 2))`. If one is over 16 members ahead, as when its job starts first, confirmed shares are dropped. The second client's shares then push out the rest. All 40 calls return `None` with no error, and no member is assigned.
- **Cause:** A 17th draft evicts the idlest (`crates/ledger/src/data/assignment.rs:211`), even if it has confirmed shares. It should be refused instead, or the later share be told.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has 16 members.
- **Fix:** That of [3714](3714-shares-of-17-members-vanish.md), which is the same bug.
- **Test:** `tests/cluster/test_shares.py`.

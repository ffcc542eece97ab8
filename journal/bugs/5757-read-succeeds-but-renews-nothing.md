# 5757. A pinned commit expires under a reader whose reads all succeed, with no fault

Status: current

Area: copies and disks

**Who found it.** An outside check of a fix.
Harm: lost data (the commit is gone for good). Promises: P6, and the new sentence of guarantees.md, "A lease outlasts every read that succeeded by a minute". A regression of 277b7652.

A forecast (priority 1) at commit 120, on disks with room for one span. Its owner pins commit 100, and ada reads its cells every 5 s, as from a URL handed to her. Bob keeps a pin on commit 50.
Ada gets 200 for 75 s. The forecast then runs on, and her next read gets 410, 5 s after the last 200 (3 of 3, two disk sizes). 7bbb2b74 keeps the commit, and so does the control (no pin of bob's).

Cause, by the code: ledger/src/data/retention.rs:258-266 judges a read's renewal of an existing lease with `check_coming_spans` if that lease has no user, or the owner for its user. forecast_room.rs refuses it because of *another* user's span; 7bbb2b74 granted each user a first span.
protocol/src/gateway/leases.rs (`renew`, `confirm`) drops the refusal ("this reader has no lease to lose"), so the read succeeds and the lease lapses.

**Fix.** A read of a pinned commit renews its lease without being judged.

**Test.** `a_read_renews_an_administrators_pin_although_its_reader_could_take_none`. The case now passes on real nodes.

**Cost.** On tight disks, a user who goes on reading what an administrator or the owner has pinned can hold up the forecast.

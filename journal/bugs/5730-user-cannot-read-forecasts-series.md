# 5730. An ordinary user cannot read a series of a forecast's retained commits

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** crash or hang (the read waits 60 s and fails). Plain use, no fault, idle cluster. **New** with ce91f7c9: 1fa55793 reads all of it in seconds.
**Promise:** P3, P103. guarantees.md mentions the limit, but the Python client runs into it by itself.

**How it showed.** A forecast of priority 1, default retention, 8 MB, at commit 120, on 3 x 80 MB (30 states; operations.md asks for about 19). A reader's `sim.read([30, 60, 90, 120]).t.values` raises "ada has leases on other commits".
Each on a cluster of its own, so do one *point's* series, `[sim.read(k).t.values.sum() for k in ...]`, and four open Datasets. With priority 0 (`--control`) all four work.

**Cause.** crates/ledger/src/data/leased_spans.rs `check_coming_spans` refuses a lease behind a second anchor if the spans *would* pass a quarter of the disks once expired, although both commits are retained and cost nothing now.
The client keeps its earlier lease while it asks (client/series.py `_last`), and a lease lapses after 65 s, five more than the client's timeout.

**Fix.** A lease is judged by the room that the forecast really leaves, and against pins that are not released ([5101](../5101-room-for-a-lease-is-decided-when-it-is-granted.md)). A series releases its pins before it goes on to another anchor.

**Tests.** `test_a_user_reads_all_of_a_forecast_whose_disks_have_room_for_one_pin` and `test_a_user_opens_all_the_cycles_of_a_forecast_whose_disks_have_room_for_their_pins`.

**Cost.** A series of a forecast's anchors reads them one after another.

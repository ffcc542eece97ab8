# 4749. A read-only user who keeps three analyses open stops the forecast for as long as they read

Status: replaced by [5101](../5101-room-for-a-lease-is-decided-when-it-is-granted.md)

Area: copies and disks

**Who found it.** An outside check of a fix.

**Harm:** crash or hang (the forecast takes no batch). Plain use, no fault, default retention and quotas. **A regression of 4100**: 6e6e6bac makes all 8 cycles.
**Promise:** P61 (one user cannot take the part that is reserved for the forecast), P62. Journal 4100 names a wait as a cost, but promises.md still has P61 whole, and the disks here are not tight: the forecast alone needs about two thirds of them at its peak.

**How it showed.** Three nodes of 50 MB, a forecast with `priority=1` and one batch of 300,000 rows a cycle. A user with a *read* token keeps three Datasets (`sim.read(k)`), and reads a cell every 5 s.
The batch of cycle 5 gets 503 "the disks are full" for 80 s, longer than a lease. A user who reads one cell of each cycle's commit 50n-1 and drops the Dataset at once still stopped the forecast for 57 s (a recomputed commit's lease is not released).

**Cause.** crates/ledger/src/data/leased_spans.rs:145-156 (`check_spans_of`) counts spans, not bytes: each user always gets three for each simulation, and a span holds a whole cycle's inputs. It looks only at leases that have *already* expired,
so any number can be taken within the retention. `anchor_awaiting_readers` (:175-186) and the pool (`users/quota.rs:378`) protect the reserve only by stopping the *leased* simulation's owner, and the forecast is exempt from the pool.
Refusing the pin (429) when its span's bytes would pass the reader's quota or the pool would keep both P6 and P61.

**Fix.** On a simulation with a priority, a lease is judged when it is taken, by the bytes that it will keep. A user gets no second span if ordinary users' spans would then pass a quarter of the disks.

**Tests.** `a_reader_cannot_lease_more_of_a_forecasts_inputs_than_a_quarter_of_the_disks`.

**Cost.** Such a read gets 429 until the user's other lease ends. Each user's first span is always granted, since every retained commit must be readable. So readers can still hold up a forecast whose disks lack room for those.

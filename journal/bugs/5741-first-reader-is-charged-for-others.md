# 5741. A user cannot read the forecast's newest commit while *another* user reads commits that she once opened

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** crash or hang (429 for as long as the other reads). Plain use, no fault. The refusal is new with ce91f7c9.
**Promise:** P3; guarantees.md limits a user's own leases.

**How it showed.** As in 5730. Ada opens commits 30 and 60, Bo opens them too, and Ada closes hers. Bo goes on opening them. From 70 to 130 s later, Ada's `sim.read()` is refused with
"ada has leases on other commits": twice of twice. If Bo opens them first (`--control`), she is served.

**Cause.** crates/ledger/src/data/retention.rs `take_lease`: `lease.user = lease.user.take().or(user)` keeps the first user for the lease's life, whoever renews it.
By reading, `charged_span_bytes` then also counts Bo's reading against Ada's `disk_bytes`.

**Fix.** A lease counts against the ordinary user who renewed it last. On a forecast, the room is no longer judged for each user ([5101](../5101-room-for-a-lease-is-decided-when-it-is-granted.md)).

**Test.** `a_lease_counts_against_the_user_who_goes_on_reading`.

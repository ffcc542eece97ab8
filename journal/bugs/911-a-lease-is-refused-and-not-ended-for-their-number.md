# 911. Too many leases refuse the next, and do not end the oldest

Status: current

Area: copies and disks

**How it showed.** A commit was pinned, and 600 later ones after it. It answered 410 within its lease, on empty disks.

**Cause.** Every node has each leased commit's checkpoint, so the leader bounded the ledger by ending the leases beyond 512 ([863](863-two-ways-to-lose-a-lease-that-stay.md)).

**Fix.** The ledger refuses a lease on one more commit, with 429, and the leader ends none for their number. An ordinary user may have 1,024 on one simulation, so that one
reader cannot have the others refused. Ordinary users are refused from 4,096 in all, and administrators from 8,192. A lease can always be renewed or shared, and a commit
that is on disk can be read without one.

**Tests.** `a_lease_outlasts_any_number_of_later_ones`, `a_user_with_too_many_leases_is_refused_the_next_and_nobody_else_is`, and `test_a_pin_outlasts_hundreds_of_later_ones` on real nodes.

**Cost.** The ledger can have 8,192 leased checkpoints of a simulation in place of 512, if the disks have room for them. A user who reads over 1,024 commits of one simulation
in a minute, and does not release them, waits for the first to lapse.

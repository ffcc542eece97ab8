# 684. `lacking_copies` leaves out the new anchors of a run

Status: current

Area: copies and disks

**How it showed.** A fast run that never stopped seldom showed 0, so an operator could not tell when a loss had been repaired. The documents said to cancel the run.

**Cause.** Each new anchor counted until it had its third copy.

**Fix.** An anchor does not count if its run is under way, no member has changed since it was made, and it is neither the oldest nor tagged nor being forked.
It has lost no copy then, and can be recomputed, because an anchor expires only when a later one has all its copies.

**Test.** `a_run_that_never_stops_lacks_copies_only_until_a_lost_disk_is_repaired`.

**Cost.** None. Repair is unchanged.

# 3603. Room that fell for a moment ended leases

Status: current

Area: copies and disks

**Who found it.** An outside recording of clients' requests, on real nodes.

**How it showed.** One node of a pair got SIGTERM, could not drain and was started again. A pinned commit had expired (P6). From reading, a file system that others fill for a moment did the same.

**Cause.** The room for spans counted no draining disk, and followed each report of a disk's size at once.

**Fix.** A machine counts until it has left. The leader ends leases by the most disk that it has seen in the last minute. A run that passes an anchor still goes by the present figure, since it needs the room then. After disks shrink for good, spans may keep their room for a minute longer.

**Tests.** `a_drain_that_a_pair_refuses_ends_no_lease` and `a_lease_outlasts_disks_that_shrink_for_a_moment`.

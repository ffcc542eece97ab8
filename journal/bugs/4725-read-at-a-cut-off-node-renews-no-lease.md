# 4725. A read that a cut-off node serves never renews its lease

Status: replaced by [5100](../5100-a-read-that-succeeds-keeps-its-lease.md)

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** lost data (a pinned commit answers 410, 18 s after a read of it succeeded). An ordinary fault: one node of three is cut off for 18 s.
**Promise:** P6 ("for 60 s after the last read"); http.md: a lease "which each read renews".

**How it showed.** Commit 0 is pinned, and the run passes its retention. After 41 s a follower is cut off from the others. It serves a read of the commit with 200. The cut heals at 59 s.
At 69 s the same read gets 410. If the same cut has healed before the read, the lease lasts.

**Cause.** crates/protocol/src/gateway/read.rs:285-288 renews once, in the background, and drops the outcome. The proposal is given up after `LEADER_TIMEOUT` (10 s), and is not sent again when the leader is back.

**Fix.** The node tries for a minute. That alone fails if the cut outlasts the lease, so the leader also takes a member's silence for reads of every lease that was in use when it began, for up to five minutes.
Such a lease keeps only its span, and is not prolonged while spans pass their share of the disks.

No fix is possible for a cut of any length. The leader cannot tell a node that is cut off from a dead one, and the node cannot tell a cut from a cluster with no majority, in which it must serve what it has.

**Tests.** `a_lease_lasts_a_minute_after_a_read_at_a_node_that_was_cut_off`.

**Cost.** After a machine fails, the leases of two minutes keep their anchors for up to six.

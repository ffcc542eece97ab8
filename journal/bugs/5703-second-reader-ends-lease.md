# 5703. A second reader makes a lease end under a reader at a cut-off node

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** lost data (a pinned commit answers 410, 20 s after a read of it succeeded). A hole in e6d242f0. The cut lasts 160 s, so it is not the known issue of over five minutes.
**Promise:** P6; guarantees.md: "leases also last through the first five minutes of any node's silence".

**How it showed.** Commit 0 is pinned and passes its retention. One node of three is cut off, and serves a read of it every 10 s. Another reader reads it at the leader for the first 90 s.
The lease ends 65 s after that reader's last read. With no second reader (`--control`) it lasts.

**Cause.** crates/protocol/src/coordinator/absences.rs:33: `renewed < since + LEASE_TIMEOUT` takes a lease that was last renewed over 65 s into the absence for one that the absent node cannot know. It needs the lease's *first* time, not its last.

**Fix.** Every lease that is in use when an absence begins is prolonged, and the node stops serving before that ends ([5100](../5100-a-read-that-succeeds-keeps-its-lease.md)).

**Test.** `a_lease_outlasts_the_reads_at_a_node_that_stays_cut_off`. The case itself can no longer be staged, because its reads after 40 s get 503.

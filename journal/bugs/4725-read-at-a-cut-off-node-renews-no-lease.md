# 4725. A read that a cut-off node serves never renews its lease

Status: open

**Who found it.** An outside test of the core.

**Harm:** lost data (a pinned commit answers 410, 18 s after a read of it succeeded). An ordinary fault: one node of three is cut off for 18 s.
**Promise:** P6 ("for 60 s after the last read"); http.md: a lease "which each read renews".

**How it showed.** Commit 0 is pinned, and the run passes its retention. After 41 s a follower is cut off from the others. It serves a read of the commit with 200. The cut heals at 59 s.
At 69 s the same read gets 410. If the same cut has healed before the read, the lease lasts.

**Cause.** crates/protocol/src/gateway/read.rs:285-288 renews once, in the background, and drops the outcome. The proposal is given up after `LEADER_TIMEOUT` (10 s), and is not sent again when the leader is back.

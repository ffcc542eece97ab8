# 1250. A replay left every iteration as a remnant

Status: current

Area: copies and disks

**How it showed.** In an attack on [1240](1240-a-broken-chain-is-mended-from-both-holders.md), which had caused it. Commit 49 was leased and within its retention, and one of three nodes lost its disk.
A read of 48 then filled the disks, on real nodes and in the simulator. Full disks take nodes out of work, and can end the leases of expired commits.

**Cause.** A leased commit that can be recomputed is not repaired, so its blocks kept one holder. Every node without such a block took each earlier record since the anchor for a link of its chain.
That included all that the replay wrote, up to 49 iterations where room is reserved for a few.

**Fix** (`storage/remnants.rs`). While a leased commit can be recomputed, a record that was recomputed after the commit was stored does not become a remnant for it.
No replay can reach the iterations before an expired commit, so the rule for those is unchanged.

**Tests.** `test_a_replay_before_a_leased_commit_that_lacks_copies_fills_no_disk` on real nodes, and `a_replay_before_a_leased_commit_that_lacks_copies_does_not_fill_the_disks`.

**Cost.** A holder that a replay added to a commit keeps no remnants if it loses its chain before the commit expires.

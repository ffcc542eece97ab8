# 1901. One lease that did not fit ended the others

Status: current

**Problem.** At 48 nodes with a lost rack, reads took over 30 s. [1862](1862-racks-at-48-nodes-and-fresh-seeds.md) guessed that the disk's budget ends leases, whose readers then start replays.

**Cause.** The leader kept leases, most recently used first, until one did not fit. By our estimate, those disks give leases the space of about three states, and a lease outside the head's chain is charged seven.
A commit that has just been replayed is such a lease, and is the most recently used. So it ended all others but one, although they lay in the head's chain. Their readers then needed replays too.

**Fix.** A lease that does not fit is skipped, and the cheaper ones after it stay (`coordinator/run_limits.rs`). The two most recent are kept in any case, as before, but one that does not fit is no longer charged.
So leases may take their space and two chains, where they took the larger of the two.

| staging | before | after |
|---|---|---|
| `reading_an_old_commit_on_tight_disks_ends_no_lease_in_the_newest_chain` | 6 of 6 seeds fail | none |
| 6 nodes, disks of 40 states, 380 reads of the newest commit that hold their leases for 1 s, and one read of an old commit. The slowest of the 380, in three runs in turn | 2.65, 0.42, 0.62 s | 0.19, 0.15, 0.18 s |
| `dark-rack` of the leader, 24 nodes, 2 shares, 5.2 GB, 8 cores. The slowest read, once | 2.7 s | 2.8 s |
| the same with 1 share and 2.6 GB, on three overloaded cores | replays, and not done in 280 s | the same |

**What is not shown.** The fault is real, but the small benchmark did not show it, and 48 nodes were not run again.
The last row has a second way into replays, which remains. A lease in the head's chain is charged a tenth of a state, so tight disks end it once readers are 10 to 30 commits behind.
There, most new plans came before the first replay, while nodes kept changing status. So a count of plans is no evidence of replays.

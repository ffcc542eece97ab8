# 1026. A reader waited for a holder that nobody could call

Status: current

Area: leaders and links

**How it showed.** Seed 631034744. A lease kept an old commit, and one of its blocks had one holder left. That node could call others, but none could call it.
Every read of the commit ended with 503 after 20 s, for as long as the fault lasted, although an anchor and all batches could be read. Nothing was lost or wrong.

**Cause.** The gateway and the leader disagreed about a partitioned holder. The leader counted the commit as unreadable, but computes a leased commit again only if a reader asks.
The gateway counted it as stored, since another node may forward to such a holder, and so it never asked. Each attempt renewed the lease, which kept the commit from being dropped and then replayed.

**Fix** (`gateway/read.rs`). A read that has needed a partitioned holder for 5 s asks for a replay, and goes on trying that holder meanwhile. The leader decides as before, and the gather finds the new holders in the ledger.
A read with `if_stored` starts no replay. If it times out on such a block it answers 409, on which the Python client reads again without `if_stored`.

Not counting partitioned holders at all would be simpler, but would refuse reads that a forwarder can serve, also of the oldest anchor, which cannot be computed again.

**Tests.** In `partitions.rs`, `a_leased_commit_whose_holders_cannot_be_called_is_computed_again_for_a_reader` and `a_read_that_starts_no_replay_is_told_that_cut_off_holders_make_one_necessary`.
Both fail without the fix, and so does the seed, which is in `seeds.rs`. The case was not staged on real nodes.

**Cost.** A forwarded read that takes over 5 s may start a replay that it does not need. Under a lease, the Python client waits 20 s before it asks for the replay.

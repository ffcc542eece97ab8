# 1223. A failing disk hid that its node could not be called

Status: current

Area: leaders and links

**How it showed.** In an attack on [1026](1026-a-reader-waited-for-a-cut-off-holder.md), on seven real nodes. One holder of a leased block was destroyed. The other could not write, and a firewall dropped all calls to it.
Every read ended with 503 after 20 s, although an anchor could be read. In the simulator, a head whose own commit had such a block stopped too. This broke P28. Nothing was lost or wrong.

**Cause.** A member has one status. A failing disk comes before failed links, and such a node counted as a holder that all can reach, so nothing was computed again.

**Fix.** The leader already has the failed links from the reports, so the ledger need not record both causes.

- `coordinator/recovery.rs` counts a holder as partitioned also if its status names its disk and it has a failed link to a node that is up.
- A gateway cannot see that. So a read that has waited 5 s for holders with failing disks asks for a replay, as in 1026, and the leader decides (`gateway/read.rs`).

No status, holder or lease is changed by the new rule, and no copy is released. A replay only adds holders, and starts only from an earlier commit that can be read. A commit that cannot be computed again is awaited as before.

Letting failed links come first would hide the disk from the rules for full disks. Not counting those holders at all would start replays whenever disks are full.

**Tests.** In `partitions.rs`, `a_last_holder_whose_disk_fails_and_that_nobody_can_call_is_not_awaited` and `a_head_does_not_wait_for_a_last_holder_whose_disk_fails_and_that_nobody_can_call`
fail on six seeds of six with `tests/planted/failing-disk-hides-failed-links.patch`. Two more show that such a holder serves its block if it can be called, and that an expired leased commit is kept meanwhile.
On the seven real nodes, the first read was served after 10 s, with the right bits.

**Cost.** One failed link is enough, as for any partitioned holder. So a commit whose only holders of a block have failing disks may be computed again although a forwarder could serve it.
A read with `if_stored` that times out on such a block answers 409, and no longer 503. No format or message changes.

**A second reading** of the tests that changed with [1240](1240-a-broken-chain-is-mended-from-both-holders.md) and [1340](1340-the-older-checks-and-an-unaided-recovery.md) found none less strict.
The bound on an idle leader's calls is tighter, the random runs have the same operator, and the former case of the narrowed known issue is now a regression test.

# 1042. A right block was coded against a wrong one

Status: current; [1222](1222-a-replay-took-over-the-wrong-block-of-a-stopped-one.md) fixes what remained

Area: copies and disks

**How it showed.** In three ways. No wrong cell was served in any.

- Seed 263885735 of the simulator. A faulty node recomputed a block wrongly, and was left out of that commit. Its next block was right, and it was listed for it
  while it held it only as a difference from the wrong one. No failure was recorded, so [971](971-a-wrong-base-stopped-every-later-replay.md) marked nothing.
  Seed 131002616 had shown the same state on an earlier build, with a right iteration 32 on the wrong, recomputed 28 to 31.
- A failure was cleared 50 ms after the nodes had heard of it. The next replay reused the wrong base, and stopped again.
- A node started while its writes failed, so it could not rewrite the chain, and the next replay stopped too.

The last two are cases that [976](976-a-wrong-base-outlived-a-restart.md) had only read.

**Cause.** A step could code its block against any block that its run was allowed to read, and so against a recomputed one that nothing had verified. A right block then kept a wrong one on the disk.
971, 976 and 1142 all remove such bases afterwards, and each left a gap.

**Fix.** A block is coded only against a verified one (`storage/record.rs`), so no such chain arises. We first made a node join again when it saw a replay fail, and take no work if its
rewriting had failed. That mended the last two cases and not the seed, so it was taken out again.

**Tests.** `a_node_that_cannot_write_as_it_starts_has_no_wrong_base` and `a_failure_that_is_cleared_as_soon_as_all_have_heard_of_it_does_not_stop_the_next_replay` fail on six seeds of six without the fix.
So does the seed, which is kept in `seeds.rs`. The planted bug is `block-is-coded-against-an-unverified-one`.

The freeing of suspect blocks stays, for the chains in folders of 0.2.0 and for wrong blocks that are no base. The tests of 971, 976, 987 and 1142 are unchanged and pass, but their replays no longer make
a wrong base. So `joining-node-keeps-a-wrong-base` now takes out this fix too.

**Cost.** A recomputation writes and copies most of its blocks whole, since the iteration before is seldom committed when a step begins. First computations are not affected.
A replay of 45 iterations of a very smooth field of 4 MB flushed 356 MB in place of 18 MB, and took about a second either way on three local nodes. Over a slow link it will take longer.

**What remains.** A failure that is cleared within milliseconds, before a node has heard of it, leaves that node no time to release its wrong block, and the replay can stop once more.
The README lists this, and `a_failure_that_is_cleared_before_a_node_has_heard_of_it_does_not_stop_the_next_replay` is expected to fail.

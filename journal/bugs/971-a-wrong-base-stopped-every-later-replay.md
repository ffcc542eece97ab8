# 971. A wrong block under a right one stopped every later replay

Status: current, but [976](976-a-wrong-base-outlived-a-restart.md) frees the blocks sooner, and replaces the second test and what remains

Area: checks and costs

**How it showed.** A faulty machine computed iteration 1 of a replay wrongly, and the replay stopped. The model rounded the wrong bit away, so iteration 2 was right,
and a reader's lease kept it. After the machine was mended and the failure cleared, the next replay stopped again and blamed sound machines. No wrong cell was served.
924554cb (kept as c66de0b) had mended this in its entries 461 and 492, and [820](820-what-was-taken-from-unreleased-work.md) had missed it.

**Cause.** Block 2 was stored as a difference from the wrong block 1, which therefore stayed. A step reuses any stored block of its name.

**Fix.** A recomputed block becomes *suspect* when its node sees the simulation fail, or finds the block at its start. If a suspect block stays only as a base,
the kept blocks of its chain are rewritten whole, as those of a tag are, and that releases it. It is not kept to help a rebuild either.
The right block counts as a copy throughout, because its chain does decode to the right cells.

**Tests.** `a_right_block_of_a_stopped_replay_does_not_keep_the_wrong_block_before_it` and `a_node_that_was_down_across_two_replays_does_not_keep_a_wrong_base`.
Both fail without the fix, and pass 40 seeds with it. The simulator's audit decodes a copy from the reference's earlier states, so it would take the right block for a wrong one until
it is rewritten. The second test therefore starts its node just after an audit.

**Cost.** After a failure or a restart, a leased or newest commit that came from a recomputation is written once more, whole.

**What remains.** A replay that begins within a second of the failure or the restart, or on a node that was cut off for the whole failure, can stop once more. That marks the block.

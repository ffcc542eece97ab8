# 1080. New blocks took a user past the disk quota

Status: current

Area: security and limits

**How it showed.** Three nodes joined two, and a user's next run took her from 30 kB under her limit to 1.5 MB over it ([936](936-two-gaps-of-the-disk-quota.md)).

**Cause.** Each block counts a page in each state. The planner chose the blocks, and they were charged only at the commit, which cannot be refused.

**Fix.** Blocks are charged when their iteration is opened. If a new plan has more than the owner has room for, the run keeps the blocks of its newest commit, and
takes the new plan's nodes for them. So it still uses nodes that join, and survives the loss of one. The leader does this when it plans, so that its estimates of memory
are for the blocks that will run. If another run has taken the room meanwhile, the ledger opens nothing ([1260](1260-two-runs-took-the-same-last-room.md)). Exempt simulations are planned as before.

**Tests.** `test_nodes_that_join_do_not_take_a_user_past_the_limit_with_more_blocks`, `blocks_are_charged_when_they_are_opened_and_only_if_they_fit`.

**Cost.** A user at the limit may get an uneven plan, whose crowded blocks are neither split nor sharded. That takes longer, and can need more of one node's memory.

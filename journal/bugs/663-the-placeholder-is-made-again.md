# 663. The placeholder is made again after a restart

Status: current

Area: copies and disks

**How it showed.** After an orderly restart, batches filled disks on which idle simulations kept chains. No disk could compact itself, and all work stopped.

**Cause.** The placeholder, which holds the room to rewrite one block, was written only with a new difference. A restart released it, and so did a compaction that left chains.

**Fix.** A node that has chains and a working disk writes the placeholder when it has joined, and checks for it once a second.

**Test.** `full_disks_shed_their_chains_after_a_restart`, which fails on five seeds of six without the fix.

**Cost.** One write of a block's size at each start.

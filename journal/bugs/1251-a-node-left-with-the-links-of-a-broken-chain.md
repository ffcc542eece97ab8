# 1251. A node left with the links of a broken chain

Status: current

Area: copies and disks

**How it showed.** In the simulator, in an attack on [1240](1240-a-broken-chain-is-mended-from-both-holders.md). Commits 48 and 49 were leased and had expired. A bit flipped in 49 on one holder of a block,
and in 47 on the other. The first holder was drained, which found both faults. It left, and 49 was lost in 7 seeds of 12.

**Cause.** A drain waited only for a node's remnants, and only once the block had no holder. This node had none, since its 47 was still in the sound chain of 48. It handed 48 over whole, and left with the last record of 47.

**Fix** (`Catalog::has_scarce_link`). A node does not leave while any of its records may be in the chain of an expired, leased block that has fewer than two holders that stay.

**Test.** `a_node_does_not_leave_with_links_that_a_broken_chain_needs`.

**Cost.** Such a drain waits for the block's repair. If the block cannot be mended, it waits until the lease lapses, a minute later.

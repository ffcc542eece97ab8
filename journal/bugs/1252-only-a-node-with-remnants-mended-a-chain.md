# 1252. Only a node with remnants mended a chain

Status: current

Area: copies and disks

**How it showed.** In the simulator, in an attack on [1240](1240-a-broken-chain-is-mended-from-both-holders.md). A bit flipped in the last link on one holder, and in an earlier link on the other, whose disk also took no writes.
The sound records yielded the commit, and it was lost in 3 seeds of 6.

**Cause.** Only a node with remnants tried to mend. The first holder had none, because its earlier links were all leased, and the second could not store the result.

**Fix** (`member/mend.rs`). If an expired, leased block has had no holder for five seconds, the node that repair would choose mends it too. That node needs no record of its own, so both holders may be unable to write.

**Test.** `another_node_mends_a_chain_whose_holders_cannot_write`.

**Cost.** Each node visits the expired leases after a change of the members, and each second while it has remnants or such a block exists. A slow mend can leave a third copy until the lease ends.

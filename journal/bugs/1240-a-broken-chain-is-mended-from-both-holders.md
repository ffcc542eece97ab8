# 1240. A leased commit was lost to two different damaged links

Status: replaced by 1490

Area: copies and disks

**How it showed.** [1048](1048-a-node-kept-differences-without-their-base.md) staged it on three real nodes. Thirty leases outgrew the room for third copies, and their commits expired.
One bit in iteration 29 of a block on one holder, and one in iteration 28 on the other, lost commit 30. No record had lost more than one copy, so this broke P6 and P16.

**Cause.** A node that lost a link released the differences after it, and then the records before it, which nothing wanted. Repair could only copy a block from a node that could decode it alone.

**Fix.** It has two parts.

- A node that has lost its copy of a leased block keeps the rest of the chain as *remnants* (`storage/remnants.rs`). A remnant only keeps its pages. It is never claimed, read by a step, or used as a base,
  so the rules for chains and for suspect blocks do not see it. The ledger says which records these are, so they outlast restarts.
  They are released when the node has the block again, when three others have it, or when the lease ends.
- If a block of an expired commit has no holder that responds, a node with such records asks every node for its own (`member/mend.rs`). It decodes the chain in memory, takes each link from any node that has a sound one,
  and checks each against its digest. It stores only the leased blocks, and only if the rule for any other claim accepts them. Then it joins again, and repair makes the second copy.

We did not write the missing link into the local chain. Holders' chains can begin at different iterations, repair may have replaced a link by a whole block that the next difference cannot rest on,
and a link that the ledger does not keep has no digest there to be confirmed by.

**Tests.** `test_a_leased_commit_outlasts_flipped_bits_in_different_links_of_its_chains`, on real nodes, gets 410 in both its cases without the fix.
The scenarios of `broken_chains.rs` add lasting bad sectors, and restarts while the other holder is away. The planted bug is `broken-chain-is-released`.
One in eight of the random runs that do not end with four machines now has a last phase with this fault. It damages up to three links on every holder of a block, third copies included, for as long as the sound records still yield each
leased commit. Nodes may restart while the chains are written, and lose power while they are mended.

**Cost.** Two new requests. A node that lost a leased block keeps at most one chain of it for longer. So does a node that has such records while the block has fewer than two holders.
An attempt asks every node, and is repeated each second until the block has a holder or its lease lapses. Meanwhile reads answer 503.

**What remains.** The commit is lost if no combination of sound records yields it. That is so if one link is damaged on both holders. It can also be so if one holder's chain begins later,
and the other is damaged before that point, where no second record exists. Nothing can decode what is on no disk, so only more copies would help, and those filled the disks and ended every lease
([1107](1107-a-rewritten-chain-filled-the-disks.md)). The script is `leased_commit_is_lost_with_every_copy_of_an_earlier_record.py`.

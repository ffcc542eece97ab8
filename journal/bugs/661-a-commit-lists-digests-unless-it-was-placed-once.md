# 661. A commit lists its blocks' digests unless it was placed only once

Status: current

Area: copies and disks

**How it showed.** A faulty node computed a block while it was cut off, and the iteration was committed without it. A tag, or the node's next join,
then listed the wrong block as a copy, and later commits were computed from it with no error. This is what [290](../290-a-recomputed-block-counts-once-it-is-verified.md) still trusted.

**Cause.** Only recomputed commits had digests to compare a block with, so any first computation could be claimed by name.

| option | why not |
|---|---|
| digests in every commit | about 9 bytes a block to every node in every iteration |
| the checkpoint remembers which disks gave its receipts | a new stored field that old checkpoints lack, and a right spare copy could not be claimed |
| ask a listed holder before each claim | after a long outage nobody is listed |
| **digests whenever another node may have the block** | |

**Fix.** If the leader opened an iteration before any node could compute it, never placed it again, and no member changed until its commit, then only
its holders were ever given its blocks. Every other commit lists the digests, and a block that has one counts only if it matches. A node that finds a
block of its own contradicted logs an error, drops it with what it computed from it, and joins again.

**Tests.** Three scenarios of `wrong_bits::`. Without the digests, the two `left_out_of_its_commit_is_not` fail on six seeds of six, and `ends_after_its_commit` on two.

**Cost.** The digests, in the commits of iterations that were open during a change of a member or of the leader.

**What this does not do.** The steps that make a commit are computed once, and are compared with nothing. That includes their halos: a neighbour may
have read the wrong block while its iteration was still open. Finding that would take the digest of every input in each receipt.

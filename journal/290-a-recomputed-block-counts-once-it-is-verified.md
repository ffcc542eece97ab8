# 290. A recomputed block counts only once it is verified

Status: current; first computations are no longer trusted, see 661

**Problem.** A block is identified by its name, and a name was taken to have one value. A machine that
computes wrong bits in a replay breaks that: the block is stored and copied at once, and is compared only
when its iteration is complete. If the replay was interrupted first, the wrong block stayed under the name
of a block of a checkpoint. [226](226-a-machine-that-computes-wrong-bits.md) recorded this as a limit and
moved wrong replays into a phase with no other faults. Seed 84 then failed in that phase too.

The simulator showed one way in which such a block is used. Reading the code showed four more.

| use | consequence |
|---|---|
| a node claims it when it joins or repairs | it is listed as a holder, and serves wrong cells |
| a reader or a step takes it from the node's memory, without asking the ledger | wrong cells, even from a node that is not listed |
| a right difference is stored on top of it | the node gives a receipt for a copy that does not decode |
| a head that has gone back opens a new iteration on it | the new iteration has no digest, so a wrong state can be committed |
| it is kept because a checkpoint has its name | the right block can never be stored there, and every replay stops again |

**Options.** Only the last was built.

| option | why not |
|---|---|
| a digest for each block in every commit | about 9 bytes a block to every node in every iteration, to guard against a fault of replays |
| never claim a recomputed block that the ledger does not list | a node that was down could not offer its copy of a recomputed anchor, which may be the last |
| a node rewrites the label once its block is verified | a crash before that write loses a copy that the ledger has counted |
| store recomputed blocks whole, so that nothing is coded against them | a replay would write and send several times as many bytes |
| **digests only in the commits of recomputed iterations** | |

**Decision.**

- A record's label says whether it was computed after its iteration was committed. The commit of such an
  iteration carries each block's digest, and the checkpoint keeps them. Ordinary commits grow by one byte.
- A recomputed block is *verified* if the checkpoint has its digest. Only a verified block is claimed, kept
  for a checkpoint, or given to a reader. A run may also use the blocks of the iterations that it has open,
  because it compares the next iteration too.
- A head that has gone back opens no new iteration until it has reached the newest commit. That costs one
  round trip of the log for each recovery.
- A label has the sum of the digests that the record was coded against, and a node refuses a difference whose
  bases differ from its own. The copy is then requested whole.
- A block's cells leave memory with its record, so memory and disk never disagree.
- A release is not durable, so a restart can find a wrong record beside the right one that replaced it. The
  label has the index of the ledger when it was stored, and the later value wins.

Wrong replays overlap with every other fault again, and the simulated operator clears a failure with no
delay. A replay that is repeated at once may reuse a wrong block and stop again, which is safe.

**What is still trusted.** The first computation of an iteration. That includes a step which a lagging node
takes before it hears of the commit. One seed in 5,400 gave a reader such a block from the memory of a node that was
not listed for it, so a node now uses its own copy of a committed block only if it is listed. It can still claim
that block when it joins, and nothing compares the claim.

**An error of the checker.** It judged a block by its shortest coding on the disk, which was harmless while
every coding was right. That can now be a wrong record that the node has released: one outside the scan map,
or one in the checker's image of a damaged disk. It now takes the shortest coding that decodes rightly. Our
first remedy was to remove released records from those images, and 50 of 1,200 seeds failed. A node releases a
damaged record just before it joins again, and until then the image has to stand in for it.

# 332. A computed block counts only if it was compared

Status: replaced by 661

## The problems

[290](290-a-recomputed-block-counts-once-it-is-verified.md) verified recomputed blocks, and left two faults.

- A node that lags finishes a step after other nodes have committed its iteration. Its block was labelled as a first computation, so
  the node claimed it when it joined or repaired. If its processor was faulty, a wrong block was listed, copied and served.
- An unverified block stays on disk while a later difference is coded against it. Repair would neither claim it nor copy it, so a
  tag kept two copies for ever (seed 910370769 of the simulator).

## The rule

A block is verified, and can be claimed, kept or read, in three cases.

| case | evidence |
|---|---|
| its disk gave one of the commit's matching receipts | the checkpoint keeps its holders as they were committed, and the disk of each one that it voids |
| the checkpoint has its digest | a replay logs it, as before. So does a node whose repair finds the same block already there |
| it was uploaded, rebuilt to match the commit, or copied from a verified record | its label |

Repair now fetches a verified copy whenever it cannot claim its own, and replaces its own if the digests differ. The special case
that a node reads its own copy only if it is listed is deleted, since the rule covers it.

| option | why not |
|---|---|
| every block's digest in every commit | about 9 bytes a block to every node in every iteration. The chosen rule adds nothing to a commit |
| release the block when the node hears of the commit | a release is not durable, and a node that was down never heard |
| compare every claim with a listed holder | after a restart of the whole cluster nobody is listed |
| identify the first holders by node id | a disk that moves to another machine gets a new id, and would lose its claims at its second restart |

The cost: a right block whose receipt was left out of its commit is no longer a spare copy. It was never counted as one.

## What is still trusted

The steps whose receipts make a commit, and their inputs from iterations that were still open.

## Tests

Half of the simulator's faults of wrong bits now run a simulation for one iteration, and pause the faulty machine with steps waiting.
Once the others have committed, it takes those steps wrongly while it cannot hear them, and restarts. With the rule taken out, seeds 330027
and 330075 of the 100 from 330000 fail. Our first version paused the machine for a random time and found nothing in those seeds: a claim needs
the commit to be still on disk. Each of the two problems also has a scenario and a planted bug.

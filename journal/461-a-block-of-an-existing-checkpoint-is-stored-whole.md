# 461. A block of an existing checkpoint is stored whole

Status: replaced by 971

## The problem

In simulator seed 1005501114 a node was listed for iteration 3 of a block, and its record was a difference from a wrong iteration 2.
A replay with a faulty machine had stopped at 2, and had already computed 3. That block was right all the same, as happens when
an assignment replaces the wrong values. The checkpoint of 3 had its digests from an earlier replay, so the node verified the block and claimed it
([332](332-a-block-counts-only-if-it-was-compared.md)).

We first took this for an error of the checker, because the chain does decode to the right cells. But the wrong block stays for as long as
the right one needs it as a base, and a step reuses any stored block of its name. So every later replay through that node stops again,
after the faulty machine has been repaired. A verified copy of the base would drop the listed block with it.

## Options

| option | why not |
|---|---|
| let the checker decode the stored chain | hides the replays that stop for ever |
| a replay computes stored bases again, and compares them | most bases are right, and dropping a wrong one drops a listed copy |
| a digest verifies only whole blocks | a replay's own holders could not claim their differences after a restart |
| **a step stores its block whole if the iteration already has a checkpoint** | chosen |

A replay commits in order, so a block's bases are normally compared before the block is. An existing checkpoint is the exception, because its
digests can verify a block at once. The cost is one whole block in place of a difference, only where a replay passes a checkpoint that it cannot read.

## What remained

A node could be down from the stopped replay until a later replay had created such a checkpoint, and then claim a right block on a wrong base.
[492](492-a-block-on-a-doubtful-base-is-rewritten.md) closes that.

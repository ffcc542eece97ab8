# 1221. The base of a hidden block was rewritten whole

Status: current

Area: leaders and links

**How it showed.** In an attack on [1047](1047-a-start-released-the-chain-of-a-hidden-block.md), [1048](1048-a-node-kept-differences-without-their-base.md) and [1107](1107-a-rewritten-chain-filled-the-disks.md).
On two machines, leases kept more expired commits than had room to be rewritten, among them 45 and 46. Both nodes started while a block of 46 failed its reads. The readers of the other commits finished, and then the errors ended.
Commit 46 never came back. This broke P6.

**Cause.** With the other leases gone, 45 had room to be rewritten whole. It looked like the end of its chain, since the start had not found 46. A difference does not count again once its base is whole.
By reading, a full disk and a suspect base cause the same rewriting.

**Fix.** The mending of [1240](1240-a-broken-chain-is-mended-from-both-holders.md) covers this. It decodes 46 from the records on the disk, whatever their codings, and stores it whole.
We also tried not rewriting a record that may be the base of a hidden one. That was enough without 1240, and was not kept beside it.

**Test.** `a_hidden_block_outlasts_the_rewriting_of_its_base` fails on six seeds of six without 1240.

**Cost.** That of 1240.

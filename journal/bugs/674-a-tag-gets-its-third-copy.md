# 674. A tag gets its third copy after an interrupted recomputation

Status: current

Area: copies and disks

**How it showed.** In seed 910370769, `tag`, a fork and a drain waited for ever. Two nodes had paused briefly, so the head went back, and then jumped forwards.

**Cause.** A node had an unverified block from the abandoned run, and accepted the next iteration as a difference from it. It could then neither claim
the block nor replace it, and it was always the node that was chosen to make the third copy.

**Fix.** A second holder asks for a whole block if its own base is not usable. A chain that holds an unverified block of a kept commit is also
rewritten whole ([662](662-a-durable-commit-depends-on-no-chain.md)), which releases that block.

**Test.** `a_tag_gets_its_third_copy`, which fails on one or two seeds of six without the fix.

**Cost.** One whole block in place of a difference, after such an interruption.

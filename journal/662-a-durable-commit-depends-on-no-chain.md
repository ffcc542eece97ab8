# 662. A durable commit depends on no chain

Status: current

Three bugs had one cause: two of the three copies of a tag, or of a fork's first commit, were the ends of chains of differences.

| how it showed | why |
|---|---|
| three flipped bits in three different records lost a tag and a fork | a bit in any link cost the tag a copy, and no link is repaired |
| tags on consecutive commits took 285 MB of disks of 315 MB, and 66 MB were charged | compaction skipped the later one because its predecessor was kept, and the earlier one because it was a base |
| a tag never got its third copy (seed 910370769) | the repairer had an unverified block under a later difference, so it could neither claim nor replace it |

**Fix.** Once a second, each node looks for finished chains in which a block of a durable commit is a difference, or a block of a kept commit is
unverified. It rewrites them whole from the end backwards (`storage/compaction.rs`). A second holder also asks for a whole block if its own
base is not usable.

**Tests.** The two scenarios of `chains::` with tags, and `a_tag_gets_its_third_copy`, which fails on two seeds of six without the fix.

**Cost.** Each holder decodes and writes a tagged block once more, and the later kept blocks of its chain. While a run goes on, a chain ends only
at its next whole block, at most 50 iterations later. Until then only the third copy is whole.

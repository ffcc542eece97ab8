# 662. A durable commit depends on no chain

Status: current

Area: copies and disks

**How it showed.** Three flipped bits in three different records lost a tag and a fork.

**Cause.** Two of the three copies of a tag, or of a fork's first commit, were the ends of chains of differences. A bit in any link cost the
tag a copy, and no link is repaired. [673](673-tags-on-consecutive-commits.md) and [674](674-a-tag-gets-its-third-copy.md) came from those chains too.

**Fix.** Once a second, each node looks for finished chains in which a block of a durable commit is a difference, or a block of a kept commit is
unverified. It rewrites them whole from the end backwards (`storage/compaction.rs`). The whole block is flushed before the difference is released.
If a restart finds both, it keeps the difference when its whole chain verifies, and rewrites it again.

**Test.** `a_tag_survives_damage_to_earlier_iterations_on_two_of_its_holders`.

**Cost.** Each holder decodes and writes a tagged block once more, and the later kept blocks of its chain. While a run goes on, a chain ends only
at its next whole block, at most 50 iterations later. Until then only the third copy is whole.

# 6709. A link to a sibling partition loses that partition, and the next day's file is dropped

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**How it showed.** `year=2026/latest` led to `day=3`, and then to `day=4`. Both days' files got the id `year=2026/latest/part-0.parquet`, so the second was a conflict, or was dropped if its readings were equal. Promises: P134, P17.

**Cause.** A file took the partitions of its real path only if that ended with its given name (5747), and never those behind a link inside the given folder.

**Fix.** A name gains the partitions that a link below its innermost partition leads into, unless it has their keys: `year=2026/latest/day=3/part-0.parquet`. Taking the real path instead would give one id to the files of two links, to `a/day=3` and `b/day=3`.

**Test.** `test_a_link_that_moves_from_one_partition_to_the_next_gives_each`.

**Cost.** Such files get longer ids. Their old ids are still among their aliases. If the link is replaced by a plain copy, the copy lacks the partition and is another file.

**The rest.** A link inside a folder is now refused by default. A plain copy in place of a given link has the stored file's digest and no contradicting partition, so it is a conflict ([7200](../7200-a-repeat-is-stated-or-refused.md)).
Test: `test_a_copy_in_place_of_a_link_to_a_partition_does_not_count_again`.

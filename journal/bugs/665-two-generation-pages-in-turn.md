# 665. Two generation pages, in turn

Status: current

Area: copies and disks

**How it showed.** A node went on without acknowledged batches, and `lacking_copies` was 0, after a copy was written over its `records`. [206](../206-an-older-copy-over-an-open-store.md) had left two cases.

**Cause.** Only a lower generation was taken for another file, so a newer backup over a restored node passed. And the generation page was read and then
overwritten, which hid a copy that landed in between.

**Fix.** Groups write the superblock's two pages in turn, before their records, and read both back after the flush (`crates/store/src/generations.rs`). Each page
must have exactly what this opening last wrote or found there. An opening counts from a random number. Once a copy has been noticed, every later write fails.

**Tests.** `a_newer_copy_written_over` and `a_copy_that_lands_before_any_write` in the store.

**Cost.** The same reads and writes as before. The first page is no longer written only once, but never in the same flush as the second.

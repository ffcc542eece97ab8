# 6734. A link in `day=4` to a file of `day=3` is left out if their parent is ingested

Status: current

Area: the client

**Who found it.** An outside check of a fix.
Harm: wrong answer. Promise: P91; formats.md, on links that "lie in `day=3` and `day=4`". Regression since 1fa55793: no.
**How it showed.** `day=4/buoys.parquet` and `day=5/buoys.parquet` link to `day=3/buoys.parquet`. Ingesting each day gives three tables. Ingesting the parent gives one, with a `SkippedFilesWarning` that the others are other names for it.
**Cause.** python/stratus/client/listing.py `_walk` leaves out a real path that it has seen, whatever its partition. By reading, `_real_among` ignores partitions too.

**Fix.** Such links are refused, and with `links="follow"` each is a table of its own ([7200](../7200-a-repeat-is-stated-or-refused.md)). Test: `test_links_in_other_partitions_are_not_left_out`.

# 5747. A file reached through a link loses its partition: it is dropped, refused, or gets another value (regression)

Status: replaced by [7200](../7200-a-repeat-is-stated-or-refused.md)

Area: the client

**Who found it.** An outside check of a fix.

- Harm: lost data and wrong answer. Promises: P91, P17, P22; formats.md "A folder such as `day=3` ... is always a part of the id, and gives its files the column `day`".
- How: 1. `lake/day=3/radar -> /mnt/r3`, `lake/day=4/radar -> /mnt/r4`; a daily job ingests `lake/day=N/radar`. Both files are now `a.parquet`: day 4 is a `ConflictError`, or is silently dropped if
  its readings are equal; a model that needs `day` refuses both. Right on 7bbb2b74; wrong on 70547126 and 1fa55793.
  2. `lake/day=3 -> /mnt/site=1/run=2`: `ingest("lake/day=3")` is refused, "the column 'day' is missing". Right on 7bbb2b74 **and** released.
  3. `lake/day=3 -> /mnt/year=1/day=200`: the rows silently get day 200, and `ingest("lake")` then counts them again with day 3. Right on 7bbb2b74 **and** released.
  4 (all three builds; 5701 is not whole): the link is *inside* the given folder. `in/latest -> mnt/day=3`; `ingest("in"); ingest("mnt")` counts twice. So does `lake/year=1/obs -> mnt` with `ingest("lake"); ingest("mnt")`.
- Cause: python/stratus/client/table_files.py:109 cuts the given way at its last link; :61 takes whichever way has more `=`, even if the given folder is itself a partition.
  4 is not in the script, since the second call cannot know the first's name.
- Control: real folders in place of the links.

**Fix.** The given way counts whole again. The real way is taken only if it adds partitions above the same ending.

**Test.** `test_a_partition_that_leads_to_a_link_gives_its_column`.

**Fix of case 4, and of case 3 of 5701.** The second call cannot know of the link, so the first records it. A file's first batch keeps 40 bits of a hash of the file's real path in its `source`, and a file is also compared with the batches that have its hash. The rows must still be equal. Two links with names of their own, or in `day=3` and `day=4`, stay two tables: git-annex and DVC link all equal files to one. A node grouped batches into parcels by their `source` too, so that has moved into each batch.

**Test.** tests/cluster/test_linked_files.py.

**Cost.** A batch of an earlier release has no such hash, which is an upgrade step.

**Still open.** If the two calls overlap, the file can count twice. The call through the real folder has looked before the other's batch came, and cannot name that id among its aliases (4730). A node finds batches only by id, and a second index is a change of the stored tables. Giving the linked file an id from its real path would make the files of two links clash. `test_a_file_that_two_clients_send_at_once_counts_once` is among the known issues.

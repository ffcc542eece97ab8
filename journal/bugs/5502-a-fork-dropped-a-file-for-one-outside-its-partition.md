# 5502. A fork dropped a file for one outside its partition

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**How it showed.** `ingest` in a fork took `hour=2/a.parquet` for the stored `a.parquet`, which had equal rows.

**Cause.** A fork may have ids of an earlier release, which left partitions out. It does not know its parent's age.

**Fix.** The case is a conflict, which says how to add the file.

**Test.** `test_a_fork_drops_no_file_for_one_outside_its_partition`.

# 4506. A file that had lost its last batches was no conflict

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** A file of two batches was cut to its first, and `ingest` acknowledged it. The simulation kept both.

**Cause.** Stored parts beyond the file were looked for only if some other part was missing.

**Fix.** A stored part that begins at the file's end is a conflict.

**Test.** `test_a_file_that_has_lost_its_last_batches_is_a_conflict`.

# 6400. A file that had lost its last batches counted again through its parent folder

Status: current

Area: the client

**Who found it.** An outside test of the readers saw it once (5500).

**How it showed.** `ingest("day")` sent a file in four batches. The file was cut to three, and `ingest(".")` added them again as `day/a.parquet`. So did a CSV file that had lost a row and been converted to Parquet. Promises: P91, P17.

**Cause.** A stored file with more batches was taken for another file, as 4740 requires for one that only begins alike.

**Fix.** The hash of the real path (5747) tells the two apart. If the stored batch is from this very file, the call is a conflict.

**Test.** `test_a_file_that_has_lost_its_last_batches_is_a_conflict_through_its_parent`, and the test after it.

**Cost.** None. A file whose first batch has other rows is still new under a new id, since a path is often used again for new readings.

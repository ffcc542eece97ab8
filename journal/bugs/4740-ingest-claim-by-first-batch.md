# 4740. A file that equals another's first batch takes that file's id, whose later rows then count twice

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer (narrow)

**Promise:** P91, P134, P17

**How it showed:** `ingest('all/1', batch_rows=2)` stores four rows as `a.parquet` and `a.parquet#2`. Then `ingest('all')` also meets `0/a.parquet`, which has just the first two rows. That file claims the stored id, `1/a.parquet` is sent anew, and its last two rows count twice. If `0/a.parquet` has other rows after the same first batch, it is a ConflictError instead, though no file has changed.

**Cause:** python/stratus/client/sending.py, `_divisions`, compares only `next(found.batches())` before a file takes a stored name.

**Control:** the parent folder is ingested first.

**Fix.** 4506 ends it: a file with fewer rows than were stored is not that file. One with the same first batch and other rows after it stays a conflict, since it may be the stored file, changed.

**Test.** `test_a_file_that_equals_anothers_first_batch_does_not_take_its_id`.

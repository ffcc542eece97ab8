# 4726. A file of which only the first batch arrived counts twice, or is a conflict, when it is ingested again with other `batch_rows`

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P91 (a file that is ingested again, "also after a kill or through another folder, is divided as before and counts once"), P17

**How it showed:** `ingest` is interrupted when only a file's first batch is in. It is run again with another `batch_rows`, such as the default. Through the same folder, the unchanged file is a ConflictError, which advises a new id. Through the parent folder there is no error, and the first batch's rows count twice. With random SIGKILLs of the client, 3 of 228 folders counted rows twice and 8 had the conflict. The script stops at that point with a bad row in the second batch instead.

**Cause:** python/stratus/client/division.py:126-132 keeps the stored size only if a later part is stored, or the size is one that this call would use. Otherwise `Sender._divisions` compares a first batch of another length, finds no match, and takes the file for a new one.

**Control:** the same `batch_rows` both times.

**Fix.** A stored first batch is compared with as many rows as it has, so the file is recognised through any folder. It is still a conflict, which now names the `batch_rows` that adds the rest: the cluster holds the same as for a whole file that has grown since, and that must be refused.

**Test.** `test_a_lone_first_batch_of_another_size_does_not_count_again`.

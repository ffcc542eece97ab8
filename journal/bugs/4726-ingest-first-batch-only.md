# 4726. A file of which only the first batch arrived counts twice, or is a conflict, when it is ingested again with other `batch_rows`

Status: open

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P91 (a file that is ingested again, "also after a kill or through another folder, is divided as before and counts once"), P17

**How it showed:** `ingest` is interrupted when only a file's first batch is in. It is run again with another `batch_rows`, such as the default. Through the same folder, the unchanged file is a ConflictError, which advises a new id. Through the parent folder there is no error, and the first batch's rows count twice. With random SIGKILLs of the client, 3 of 228 folders counted rows twice and 8 had the conflict (/work/notes/t-client/ig.py). The script stops at that point with a bad row in the second batch instead.

**Cause:** python/stratus/client/division.py:126-132 keeps the stored size only if a later part is stored, or the size is one that this call would use. Otherwise `Sender._divisions` compares a first batch of another length, finds no match, and takes the file for a new one.

**Control:** the same `batch_rows` both times.

# 1324. An export that lost a chunk after its check was restored

Status: current, and extended by [1328](1328-an-export-copied-over-during-its-restore.md)

Area: the client

**How it showed.** We attacked [1135](1135-lost-chunks-behind-a-function-or-a-copy.md). A chunk of integers was deleted between the check of an export and the hashing of its cells. The simulation started with -2147461723 there (P70).

**Cause.** The cells of a checked export are not looked at, and only a change of its `zarr.json` was noticed.

**Fix.** Once all cells have been hashed, or read by `stratus.reference`, each local export must still have its files. Later reads are compared with the hash.

**Test.** `test_an_export_that_loses_a_chunk_after_its_check_is_refused` fails without the fix.

**Cost.** One more listing of the export, and one `stat` for each file.

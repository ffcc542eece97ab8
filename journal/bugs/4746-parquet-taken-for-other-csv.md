# 4746. Regression (9cedb507): a new Parquet file is refused or silently dropped, if another folder's CSV file had its stem

Status: replaced by [7200](../7200-a-repeat-is-stated-or-refused.md)

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** lost data (equal rows), or a refusal

**Promise:** P22, P91

**How it showed:** `ingest('mon')` sends `a.csv`. `tue` has `a.parquet` and its source `a.csv`. `ingest('tue')` now sends tue/a.csv instead, although it warns that the Parquet file is taken. That is a ConflictError, or Monday's Ack if the readings are equal. 6e6e6bac and 1fa55793 add `a.parquet`. (Two bare `a.csv` always clashed, so this is minor.)

**Cause:** python/stratus/client/sending.py:207. `form_to_send` goes by the name alone, and compares no rows.

**Control:** Monday's file is `b.csv`.

**Fix.** The CSV file takes the Parquet file's place only if the simulation has its rows, under any of its names.

**Later.** 5702 made other rows a conflict, since they may be a corrected file, so the refusal is back. `test_a_converted_file_is_known_by_its_originals_rows` is among the known issues.

**An attempt that failed.** With the hash of real paths (5747), the Parquet file was added if the stored `a.csv` came from another path. That took Tuesday's file. It also counted twice a folder that had been moved, corrected and converted, which looks the same: another path, other rows, the same name. Asking for another number of rows as well would still refuse a daily table of fixed stations, and count twice a file that lost a bad row. A refusal that says what to do is the smaller harm, so it stays. The moved folder is now a case of `test_a_file_that_lost_a_row_and_was_converted_is_a_conflict_through_another_folder`.

# 4746. Regression (9cedb507): a new Parquet file is refused or silently dropped, if another folder's CSV file had its stem

Status: open

**Who found it.** An outside check of a fix.

**Harm:** lost data (equal rows), or a refusal

**Promise:** P22, P91

**How it showed:** `ingest('mon')` sends `a.csv`. `tue` has `a.parquet` and its source `a.csv`. `ingest('tue')` now sends tue/a.csv instead, although it warns that the Parquet file is taken. That is a ConflictError, or Monday's Ack if the readings are equal. 6e6e6bac and 1fa55793 add `a.parquet`. (Two bare `a.csv` always clashed, so this is minor.)

**Cause:** python/stratus/client/sending.py:207. `form_to_send` goes by the name alone, and compares no rows.

**Control:** Monday's file is `b.csv`.

**Fix.** The CSV file takes the Parquet file's place only if the simulation has its rows, under any of its names.

**Later.** 5702 made other rows a conflict, since they may be a corrected file, so the refusal is back. `test_a_converted_file_is_known_by_its_originals_rows` is among the known issues.

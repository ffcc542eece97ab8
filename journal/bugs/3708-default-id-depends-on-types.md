# 3708. The default id depends on the types of decimals and of CSV columns, so one table counts again

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P90 and P17
- **What a user sees:** One row with v = 1.5 is observed as a float, as DECIMAL(2,1) and as DECIMAL(3,2), and counts three times. A DataFrame with a station number that the model does not name counts once with its Parquet file, but again as its CSV file (with station names it counts once).
- **Cause:** `client/batch_ids.py:106` hashes decimals as their text. `client/csv_files.py:137` leaves unused columns as strings, also numbers and dates. The ids are stored, so a fix must still find the old ones.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it uses float32 for the decimals, and station names.
- **Fix:** Text and decimals that spell a number or a date with no loss are hashed as that value. The former id is looked up first.
- **Test:** `tests/cluster/test_table_columns.py`.

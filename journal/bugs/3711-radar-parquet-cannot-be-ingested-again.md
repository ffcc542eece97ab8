# 3711. A large Parquet file of radar gates is a conflict when it is ingested again

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use
- **Promise:** P91 and P99
- **What a user sees:** `radar.read(...).table` is saved as Parquet. It has over 250,000 rows, and some gates have only a velocity. The first `ingest` takes it. The second, as when a script or `stratus run` is started again, says that the unchanged file "has fewer rows than were sent". A smaller file of the same kind is refused for its nulls, so what counts depends on `batch_rows`.
- **Cause:** `client/kinds.py:34` removes rows from each part after the file has been divided, since Parquet keeps the `SPARSE` mark. `client/division.py:129` then takes the first batch's smaller count for the span, and `:138` raises. It shares that filter with the known `diagnostics_of_a_radar_table_lack_rows`.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has a reflectivity at every gate.
- **Fix:** Rows of another kind are removed before the file is divided, so it is read whole.
- **Test:** `tests/cluster/test_table_columns.py`.

# 3722. `ingest` of two folders silently drops a file whose name and readings equal another's

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** lost data, in plain use
- **Promise:** P134 and P22
- **What a user sees:** `ingest(["monday", "tuesday"])`, or `stratus run model.py monday tuesday`, with `gauges.parquet` in each. Both get the id `gauges.parquet`. If the model's columns are equal, the second gets the first one's `Ack` and never counts, though its other columns (the day) differ. No warning names it. If they differ, one file is a `ConflictError` after the other has been stored.
- **Cause:** `client/listing.py:40` does not check that the distinct files of one listing have distinct names. (The known find about a parent folder is in the aliases; this one needs none.)
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it gives the parent folder.
- **Fix:** Such a listing is refused before anything is sent.
- **Test:** `test_two_files_that_would_share_an_id_are_refused_before_either_is_sent`.

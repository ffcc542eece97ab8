# 3723. A file counts twice through a link to its folder, or through a parent that has a file of its name

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P91 and P17
- **What a user sees:** (1) After `ingest("obs")`, `ingest("latest")`, a link to `obs/monday`, counts Monday's files again, with no word. (2) After `ingest("obs/monday")`, `ingest("obs")` or `stratus run` counts `monday/a.parquet` again if `obs/a.parquet` exists too, and refuses the new file. formats.md: "A file that was sent through another folder keeps its first id".
- **Cause:** `client/listing.py:104` makes aliases only from the unresolved path. `:106` drops an alias that is another listed file's name, though the batch under it is this file's.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it gives the folder by its own name, and names the parent's file otherwise.
- **Fix:** A file's other names include those through its folder's real path, and those that other listed files have. A file whose own name is claimed takes a longer one. If it is listed first and has other rows, it is still a conflict.
- **Test:** `tests/cluster/test_whole_tables.py`.

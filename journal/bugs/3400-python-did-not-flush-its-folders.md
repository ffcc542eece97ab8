# 3400. Python did not flush the folders that it made

Area: the cycling service

**Found by** an outside test with power cuts.

**How it showed.** A cut took a new cluster folder, with its keys and all its nodes. An export whose last flush had failed
was run again, reported success with no flush, and was gone after a cut.

**Cause.** Each caller made folders and renamed files by itself, and some forgot the flush. A repeat that found its result
returned at once.

**Fix.** `stratus.durable` makes folders, and writes, copies and moves files. It flushes the data and then the folders, also
when it finds its work done.

**Tests.** `tests/client/test_durable.py`, and `test_an_export_that_is_there_already_is_flushed_again`.

**Cost.** One flush for each writable folder above an export or a cluster folder.

# 3408. Good files were rejected, left or counted twice

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** Files were rejected after a run by hand, with a full temporary folder, or for names in a CSV file's `kind`, or for their size. None was read once the temporary folder was cleaned, and none moved to a `taken/` on another disk. A link counted its file twice. A full disk, or a `--name-time` with two dates, gave a traceback.

**Cause.** An exception's type decided whose fault it was, and the service had its own copy of some of `ingest`'s rules.

**Fix.** A file is rejected only for its own name or bytes. Readers are reached through a pair of sockets. The journal knows two names of one file. Options are checked at the start.

**Tests.** `tests/service/test_inputs.py` and `test_files.py`.

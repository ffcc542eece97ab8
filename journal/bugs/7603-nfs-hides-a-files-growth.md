# 7603. On NFS, the service could take the first part of a file for the whole

Status: current

Area: the cycling service

**How it showed.** No real NFS was at hand, so a writer showed the service what NFS can: one gzip member of a CSV file for 5 s, and then a second.
The first member counted. The second was written into `taken/`, and never counted. Parquet is safe, since a part of it cannot be decoded.

**Cause.** The default `--settle` of 2 s assumes that each write shows at once. A client of NFS keeps its pages for up to 30 s, and the reader's keeps a file's size for up to 60 s.

**Fix.** On such a file system, the service refuses to start without `--renamed` or a `--settle` of 90 s. To wait that long by default would put files into later cycles unnoticed.

**What stays.** The service sees only its own mounts. If it runs on the file server, or a link leads to such a mount, the operator must know. So too for a local writer that pauses for longer than `--settle`.

**Test.** `test_a_folder_on_nfs_needs_renaming_or_a_long_settling`.

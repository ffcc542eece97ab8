# 4745. Regression (9cedb507): any ancestor folder with `=` changes a file's id: `observe(path)` counts twice, and long paths are refused

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** P90, P91, P17

**How it showed:** The project lies below `lr=0.1/`, as the folders of parameter sweeps do. (1) `observe` of one file, by that path and through a link to the project, gets two `rows-` ids and counts twice. It is no copy, so the changelog's advice does not cover it. (2) `ingest` is refused with "a batch id is up to 256 bytes" once the path from that ancestor is that long. Both work in 6e6e6bac and 1fa55793.

**Cause:** python/stratus/client/table_files.py:51. The name, and so `partitions()`, begins at the outermost folder with `=` of the whole absolute path, however far above the data.

**Control:** the folder is `lr_0.1`.

**Fix.** Partitions are also looked for behind links (4744), and one that is too far above for an id is left out.

**Test.** `test_a_file_below_a_partition_counts_once_through_a_link`.

# 4505. A partition above a plain folder was left out of the id

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** `ingest("day=2/radar")` returned the acknowledgment of `day=1/radar`, whose file had the same name and rows. The second was never counted.

**Cause.** Only the partitions directly above the given path counted.

**Fix.** A name begins at the outermost partition of the file's path. A batch that has the shorter id is still found among the file's other names.

**Test.** `test_a_partition_counts_above_a_plain_folder_too`.

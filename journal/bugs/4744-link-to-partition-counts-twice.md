# 4744. Regression (54aa0487): a file that was ingested through a link to its partition counts again through the root

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** P91, P17

**How it showed:** `latest` is a link to `obs/day=3`. `ingest('latest')`, then `ingest('obs')`: the same file is in as `a.csv` and `day=3/a.csv`. 6e6e6bac and 1fa55793 count it once.

**Cause:** python/stratus/client/listing.py:137. "No release has cut a name just below a partition" is not true: `InputFile.of` uses `absolute`, in which links keep their own names.

**Control:** the folder is `day3`.

**Fix.** A link to a partition gives its files that partition. So every name that this release gives has all of a file's partitions, and a shorter one counts only where an earlier release may have sent it.

**Test.** `test_a_file_below_a_partition_counts_once_through_a_link`.

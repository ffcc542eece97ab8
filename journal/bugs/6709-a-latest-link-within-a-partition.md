# 6709. A link to a sibling partition loses that partition, and the next day's file is dropped

Status: open

**Who found it.** An outside test of the client.
Harm: lost data. Promise: P134, P17; formats.md "A folder such as `day=3` ... is always a part of the id". Regression since 1fa55793: no.
**How it showed.** `lake/year=2026/latest` points to `day=3`, and the next day to `day=4`. A daily job ingests `latest`. Both files get the id `year=2026/latest/part-0.parquet`, so day 4 gets day 3's acknowledgment if its readings are equal, and never counts. It is near the known issue about links, but needs no second way to the file.
**Cause.** python/stratus/client/table_files.py `InputFile.of` takes the real way only if it ends with the given name. Since 5747 the given name begins at the outer partition and holds the link's own name, so it never does.

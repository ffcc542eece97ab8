# 3511. Comments, totals and -999 were data, and tables were left out

Status: current

Area: files and the filter

**Found by.** A known issue.

**How it showed.** A row that was commented out counted, as did a row of totals and -999. `ingest` returned without
`.parquet.gzip` files.

**Cause.** Each default guessed.

**Fix.** Such rows and lone codes are refused until `notes` or `missing` is stated. More names of Parquet are taken, and
a table in an unread format refuses its folder. [3521](../3521-defaults-that-stay.md) has the defaults that stay.

**Test.** `tests/client/test_csv.py`, and `test_partitions_give_kinds_and_no_table_is_passed_over`.

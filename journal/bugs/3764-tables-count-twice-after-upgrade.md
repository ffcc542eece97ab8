# 3764. A table with a column `level`, `QC` or `East` counts twice after the upgrade

Status: current

Area: the client

- **Who found it:** An outside check of a fix.
**Class.** wrong answer

**Promise.** P175, P17, P90

**What a user sees.** The same `observe(table)` with no id, before and after the upgrade, silently stores two batches. It takes a CSV file with a column `level` on a projected grid with levels, or with `kinds` a table whose optional field or direction is in other letters (`QC`, `East`). With `ingest`, and for `level` in Parquet or a DataFrame, the unchanged table gets "first sent with other values; give this one an id of its own", which advice would count it twice too.

**Cause.** Fix 3509 changes default ids with no FormerId (client/sending.py `_with_default_id`). column_types.py:23 leaves `level` as text, which hashes differently. kinds.py:45 adds the column under the model's spelling, which changes the hashed columns.

**Does 1fa55793 have it?** No.
- **Fix:** The table is also read as storage format 9 read it, and a batch under that id is its own.
- **Test:** `tests/cluster/test_table_columns.py`.

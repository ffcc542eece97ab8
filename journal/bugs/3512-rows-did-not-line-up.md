# 3512. A radar table's diagnostics did not line up with its rows

Status: current

Area: files and the filter

**Found by.** An outside test of the clients.

**How it showed.** 36 rows had 24 diagnostics, so every later row moved up.

**Cause.** Gates with only a velocity were removed for diagnostics too.

**Fix.** They are sent, and their diagnostics are null.

**Test.** `tests/cluster/test_table_columns.py`.

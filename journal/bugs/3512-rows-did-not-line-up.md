# 3512. Rows did not line up with their labels, diagnostics or parts

**Found by.** An outside test of the clients.

**How it showed.** A dict of Series was paired against its labels. A radar table's diagnostics lacked rows, and its
Parquet file was a conflict when sent again. A column of nulls, and the centres of edge cells, were refused.

**Cause.** Labels were never compared. Rows of another kind were removed for diagnostics too, and after a file had been
divided. Rounding put a place just off the grid.

**Fix.** Labelled columns are aligned or refused. Such rows are removed before division, and kept for diagnostics. A
place within rounding of an edge is put on it.

**Test.** `tests/cluster/test_table_columns.py`.

**Cost.** A radar table in Parquet is read whole.

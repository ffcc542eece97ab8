# 7302. One of two statements of a place was dropped unread

Status: fixed

Area: files and the filter

**How it showed.** Row numbers named `x` and `y` won over a table's degrees. A field by `(nx, ny)` was transposed. A grid mapping with no x and y was dropped, so another region could be assigned.

**Cause.** Cells won without a check, and only a dimension's own coordinate was looked at.

**Fix.** Cells and degrees must agree within half a cell in each row, so a Parquet file that has both is read by the client. Any variable along a dimension gives its axis. A mapping is used with the degrees, or the state is refused. A mapping that is named but is not in the Dataset still gives no projection: nothing is there to use, and rows in degrees are then refused.

**Test.** `tests/client/test_georeferencing.py`, `test_grid_labels.py`.

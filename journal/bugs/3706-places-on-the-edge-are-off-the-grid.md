# 3706. The centres of a grid's own edge cells count as off the grid

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer with `invalid="drop"`, and otherwise a wrong refusal; plain use
- **Promise:** P136, P126 and P69
- **What a user sees:** A simulation starts from a file whose latitudes and longitudes are float32 (35.2, 35.3, ...). Observations at 35.2 N, the first row, are refused, or dropped: 21 of 121 of a gridded product on the same points. On `Grid.around`, 9 of the 121 places that `grid.latitude_longitude()` itself gives are. A probe there is refused too.
- **Cause:** `grid.py:248` gives -1e-12 or -8e-6 cells, and neither `crates/http/src/batch/packer.rs:204` nor `grid.py:285` has any slack. Rounding to f4 saves only the upper edge. Fields get `TOLERANCE`; places should be snapped to the edge as well.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it uses only the inner cells.
- **Fix:** A place within rounding of an edge is put on it.
- **Test:** `tests/cluster/test_table_columns.py`.

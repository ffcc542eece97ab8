# 3729. A field whose altitudes or latitudes are auxiliary coordinates is taken upside down

Status: current

Area: files and the filter

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P69
- **What a user sees:** A file has `t(level, y, x)` and `altitude(level)`, from the top down, with the CF standard name and units. With `grid=`, the values of 2,000 m go to the ground, with no word. The same after `swap_dims` is placed rightly. Likewise, a simulation that starts from `t(y, x)` with `lat(y)` and `lon(x)` has no coordinates, and `assign` takes a north-to-south field mirrored.
- **Cause:** `client/coordinates.py:73` (`fitted`) and `described_grid` look only at coordinates that have their dimension's name. Only latitudes and longitudes on a projected grid get a further check (`:94`).
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it makes them dimension coordinates with `swap_dims`.
- **Fix:** Altitudes, and evenly spaced latitudes and longitudes, place an axis that has no coordinate.
- **Test:** `tests/client/test_grid_labels.py`.

# 3704. A grid from a Dataset with no projection forgets the units of its axes

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P69
- **What a user sees:** A simulation starts from a Dataset with x and y in km and even levels in hPa. Its Datasets and exports have no units. `assign` takes a field of a domain a thousand times smaller (the same numbers in m, with levels in m), and refuses the same domain given in m. The guide says "A Dataset brings its coordinates, projection and units".
- **Cause:** `client/coordinates.py:64` builds a `Grid` that cannot hold units: `grid.py:391` gives none without a projection, and `:110` drops `vertical` unless the levels are uneven. `fitted` then compares bare numbers.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it gives the same Datasets a grid mapping.
- **Fix:** A `Grid` with no projection keeps its axes' units.
- **Test:** `tests/client/test_grid_labels.py`.

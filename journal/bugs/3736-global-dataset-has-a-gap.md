# 3736. A global Dataset gives a grid with a gap at its last meridian

Status: current

Area: files and the filter

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer with `invalid="drop"`, and otherwise a refusal; plain use. The guide promises the wrap only for `Grid.geographic`, so this one may be judged a design choice
- **Promise:** P136
- **What a user sees:** A simulation starts from a global file with the longitudes 0 to 350. London, at 0.1 W, is off the grid. `Grid.geographic` with the same coordinates wraps round, and takes it.
- **Cause:** `client/coordinates.py:64` (`described_grid`) lacks the test of `Grid.geographic` for longitudes that circle the Earth.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it also gives `grid=Grid.geographic(...)`.
- **Fix:** Longitudes that circle the Earth wrap round, unless the caller or a commit says otherwise.
- **Test:** `tests/client/test_grid_labels.py`.

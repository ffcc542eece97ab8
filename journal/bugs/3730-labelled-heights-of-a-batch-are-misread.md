# 3730. A batch's labelled `height` is taken as above sea level, or ignored

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P69 and P137
- **What a user sees:** (1) A Dataset whose `height` has CF's standard name `height` and the long name "height above ground" is placed as if above sea level. The same label on an initial state is refused, and formats.md says that it counts from the ground. (2) On a grid with `levels=` and no projection, a profile with the dimension `z` and the variable `height(z)` is placed by row number: 500 m lands at 0 m. With a projection it is refused.
- **Cause:** (1) `client/columns.py:65` checks only `points_down`, not `altitudes.other_meaning`. (2) `client/columns.py:176` checks for a placing variable only `if grid.crs`.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it labels the first `altitude`, and names the second's dimension `row`.
- **Fix:** A batch's `height` gets the check of a field's z, and any grid with levels refuses a `z` that only numbers rows.
- **Test:** `tests/client/test_grid_labels.py`.

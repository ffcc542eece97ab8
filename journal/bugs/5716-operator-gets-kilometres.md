# 5716. On `Grid(..., units={"z": "km"})`, the filter's operators take kilometres for metres

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P143, P69; ensembles.md "An operator's `height` is in metres."
- How: an idealised grid with even levels in km, stated as reference.md says. `reflectivity()` at 9 km gets `height=9`, and predicts 7.6 dBZ too much; `radial_velocity`'s fall speed
  is off too. With `units={"z": "hPa"}`, or `vertical={"units": "hPa"}` on even levels with no projection, an operator gets 800 as metres. With `levels=` and `vertical=` it is right.
- Cause: python/stratus/models/localisation.py:102 `altitudes` returns a factor of 1 whenever `grid.vertical` is unset, and never looks at `grid.units["z"]`.
  grid.py also drops, silently, `vertical=` without a projection or levels (`has_vertical`), and `units={"z": ...}` beside `levels=` (`_meaning`).

**Fix.** The filter goes by the units of z, however the grid was given them.

**Test.** `test_an_operator_gets_metres_however_a_grid_states_kilometres`.

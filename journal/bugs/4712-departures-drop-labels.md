# 4712. `departures` drops a table's units, packing and member labels, and gives wrong O-B and O-A

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P148 ("for any table"), P69, P127, P142

**How it showed:** The state is 30 at 3 km, and the observation is 31. `observe` and `sim.diagnostics` take each table below rightly, with a miss of 1. `observations.departures` gives 30.97 if `height` is in km (a `units` attribute, pint, or a Dataset), since it takes 3 km for 3 m; 280 for a packed `value`, and a number for its `_FillValue`; and other rows' values for an `hx` of (member, row) that is square. An `hx` that is a DataFrame is refused.

**Cause:** python/stratus/observations/departures.py:28 passes `as_frame(table)` to `diagnostics`, and not the table. `as_frame` (tables.py:20-26) makes a plain DataFrame, with no decoding.

**Control:** plain columns, in metres.

**Fix.** The diagnostics get the table itself. The returned DataFrame has its columns paired, decoded and in the usual units.

**Test.** `test_departures_go_by_a_tables_units_and_packing`.

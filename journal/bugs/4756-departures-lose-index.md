# 4756. Regression (284e8435): `departures` of a Dataset loses its index, so assigning the result by label mixes rows

Status: current

Area: files and the filter

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** departures returns the table with added columns

**How it showed:** `frame['omb'] = departures(sim, frame.to_xarray())['omb']` gives each row another's O-B, if the index is not 0, 1, 2 in order. 6e6e6bac and 1fa55793 keep the dimension's labels as the index.

**Cause:** python/stratus/observations/tables.py, `as_frame`, takes the index only from a Series. A Dataset's becomes a column.

**Control:** the DataFrame is given.

**Fix.** A Dataset's rows keep their labels as the index.

**Test.** `test_departures_go_by_a_tables_units_and_packing`.

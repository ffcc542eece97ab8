# 4748. Regression (284e8435): `observations.write` turns a second date column into digits

Status: current

Area: files and the filter

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** formats.md, IODA: other columns go to MetaData

**How it showed:** A column `releaseTime` of datetime64[ns] is written as the text '1777636800000000000'. 6e6e6bac and 1fa55793 write the date.

**Cause:** python/stratus/observations/ioda.py:188. `values.astype(object)` makes integers of datetime64[ns].

**Control:** the column is datetime64[s].

**Fix.** pandas converts the values, and keeps dates.

**Test.** `test_a_written_file_has_what_the_columns_mean`.

# 4713. `observations.write` writes wrong heights, times and station numbers

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P147

**How it showed:** In IODA and in a sequence: a `height` of 3 with `units='km'` is written as 3 m; a `time` in seconds since 1970, which is what Stratus itself makes of dates, becomes 1970-01-01 00:00:01; and the text `01/05/2026` is guessed to be January. In IODA, integer metadata with one missing value, which `read` gives as floats, is written as float32, so the stations 72357001 and 72357003 both become 72357000. Checked with netCDF4.

**Cause:** python/stratus/observations/tables.py:20 (`as_frame` drops units); observations/__init__.py:57 (`pd.to_datetime` takes numbers as nanoseconds); ioda.py:163 (every float column is `f4`).

**Control:** metres, dates and whole station numbers.

**Fix.** Labelled columns are decoded as for 4712. A time is a date, seconds since 1970, or text of ISO 8601. Whole numbers that 32 bits would round are written as integers.

**Test.** `test_a_written_file_has_what_the_columns_mean` and the test after it.

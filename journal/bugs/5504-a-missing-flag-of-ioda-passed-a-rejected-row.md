# 5504. A missing flag of IODA passed a rejected row

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**How it showed.** A `PreQC` with JEDI's missing integer and no `_FillValue` hid the row's `QualityMarker`.

**Cause.** Only floats were compared with JEDI's missing value.

**Fix.** Integers are too.

**Test.** `test_jedis_missing_integer_needs_no_fill_value`.

# 3767. A station at longitude -99.9 is refused as a missing code

Status: current

Area: files and the filter

- **Who found it:** An outside check of a fix.
**Class.** valid use refused (minor; `missing=` gets past it)

**Promise.** P133

**What a user sees.** One station's CSV file, on the grid at 99.9 W, is refused: "-99.9 in column `longitude` is far from its other values". The column has no other values.

**Cause.** Fix 3511. python/stratus/client/csv_files.py:72 takes a constant column for far from the rest, and does not spare a place that is on the grid.

**Does 1fa55793 have it?** No.
- **Fix:** A possible longitude is no code.
- **Test:** `test_a_longitude_is_no_code`.

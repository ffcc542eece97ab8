# 5752. Rows above a second CSV header still vanish; `write` takes `HEIGHT` in km for metres, and newly fails on two tables

Status: current

Area: the client

**Who found it.** An outside check of a fix.

- Harm: wrong answer (1, 2); a refusal (3, 4). Promise: P133 for 1. All are rare.
- How: 1 (5725 is not whole). Two joined CSV files, where the first table's *first* row has an empty or NaN reading: its rows are silently dropped, as on 7bbb2b74.
  2 (new). `observations.write` with a column `HEIGHT` that has `units="km"` writes 3 m for 3 km. On 7bbb2b74 it was not taken for the height.
  3 (regression). A text column `QC` ("good", "bad") is an `InvalidError`. 4 (regression). An extra `Float64` column that is all NA is a `TypeError` in IODA.
- Cause: 1: python/stratus/client/csv_layout.py:116 looks at one row. 2, 3: observations/tables.py `with_usual_columns` renames after `as_frame` has converted units, and whatever the type. 4: ioda.py:167 compares `pd.NA`.
- Control: a full first row, `height`, and no such columns.

**Fix.** Any row above the second header counts. Only numeric flags and directions are matched in another letter case.

**Test.** Cases of `test_a_refusal_names_the_line_and_the_cause` and `test_a_written_file_has_what_the_columns_mean`.

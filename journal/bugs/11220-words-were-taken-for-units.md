# 11220. Words in a CSV file were taken for units

Status: fixed

Area: files and the filter

**Found by** an outside test of the fixes.

**How it showed.** Sound files were refused: `latitude` was in metres by the title `latitude(deg) height(m)`, and `t (C)` was in coulombs.

**Cause.** A title's first units after a name counted, even past other columns' names. Cells were read as UDUNITS reads them.

**Fix.** A phrase ends where it turns to another column. Usual spellings are translated, and `min` is minutes only for `time`. Columns and states share one comparison of units.

**Test.** `test_words_are_not_taken_for_units_that_a_column_lacks` in `tests/client/test_csv.py`.

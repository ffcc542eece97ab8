# 4755. Regression (284e8435): `observations.write` gives a dict's Series to the wrong rows

Status: current

Area: files and the filter

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** labelled columns are paired by label

**How it showed:** `{**frame, 'qc': pd.Series([4], [1])}` writes qc=4 in every row, where 6e6e6bac and 1fa55793 flag only row 1. A reordered Series with a named index, beside columns with a RangeIndex, is written by position; they aligned it by label. Longer subsets give a bare ValueError. Also newly refused: a stacked Dataset ("setting an array element with a sequence"), and units such as "m above sea level".

**Cause:** python/stratus/observations/tables.py, `as_frame` and `_plain`. `.array` drops the index, and `paired_by_label` pairs only indexes of one length, and never a RangeIndex with a named one. pandas did.

**Control:** the Series have the frame's labels and index name.

**Fix.** pandas aligns the Series again.

**Test.** `test_a_series_of_some_rows_is_written_in_those_rows`.

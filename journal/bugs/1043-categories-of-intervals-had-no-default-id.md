# 1043. Categories of intervals had no default id

Status: current

Area: copies and disks

**How it showed.** In an attack on [988](988-the-sides-of-intervals.md). An Arrow table with a column from `pd.cut` could not be sent without an `id`: Arrow raised an error of its own.
The same attack gave one id to two tables that differed only in the kind of a pandas period. That was found twice, and is fixed with the hashing of extension types.

**Cause.** Arrow cannot cast a dictionary whose values have one of pandas' own types.

**Fix.** A dictionary is decoded without a cast.

**Test.** Two more cases of `test_labels_of_any_type_in_any_mapping_tell_tables_apart`. Both failed before.

**Cost.** None.

# 11221. Part of a ragged file was refused, though each reading had its place

Status: fixed

Area: files and the filter

**Found by** an outside test of the fixes.

**How it showed.** A selection of a trajectory's readings was refused, because its counts no longer added up.

**Cause.** Every count or index had to fit, even if nothing depended on it.

**Fix.** One that does not fit is ignored if each used variable and place lies along the readings, or is a constant.

**Test.** `test_a_part_of_a_ragged_dataset_is_taken_if_each_reading_has_its_place` in `tests/client/test_table_labels.py`.

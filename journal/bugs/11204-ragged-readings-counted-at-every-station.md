# 11204. In ragged files, every reading counted at every station

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** Two stations with five readings gave ten rows, and the sums 31 and 31 for 3 and 28.

**Cause.** All dimensions of a Dataset's used variables were multiplied out.

**Fix.** Counts, indexes and `compress` are followed, through any number of levels, and must fit their dimensions. Otherwise a Dataset is broadcast only if one used variable has all the dimensions, or if it has only places. A dict of such variables is refused.

**Test.** The tests of ragged Datasets in `tests/client/test_table_labels.py`.

# 1284. An array of no dimensions repeated a list

Status: current

Area: security and limits

**How it showed.** `np.where(x > 0, 1, -1) * (u, v)` gave `(u, v)` or an empty tuple, where NumPy multiplies each item.

**Cause.** Such an array is held as a number, and one of NumPy's integers does repeat a list.

**Fix.** A number that is known to be such an array multiplies the items. One that is an array on some paths only is refused.

**Test.** `scales_sequences_by_arrays_of_no_dimensions` and the case after it, in `tests/model/test_corners.py`. Both fail without the fix.

**Cost.** None. The module that resumes a simulation of 0.2 is unchanged.

# 1288. `isinstance` through `map` took an array for a number

Status: current

Area: security and limits

**How it showed.** `map(isinstance, [np.array(x)], [np.ndarray])` gave `False`.

**Cause.** The check of 1103 applied only on a line of the user's own.

**Fix.** It also applies where `map` or `reduce` calls the user's choice of function, like the other rules for such arrays.

**Test.** `asks_through_map_whether_a_number_is_an_array` in `tests/model/test_corners.py`. It fails without the fix.

**Cost.** None.

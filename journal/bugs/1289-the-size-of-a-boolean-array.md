# 1289. `abs` of a boolean array of no dimensions was taken for that array

Status: current

Area: security and limits

**How it showed.** `isinstance(abs(np.array(x > 0)), np.ndarray)` was true, where NumPy gives a number.

**Cause.** `abs` returned its argument, and such an array is known by its identity.

**Fix.** It returns a new number.

**Test.** `asks_whether_the_size_of_a_boolean_array_is_an_array` in `tests/model/test_corners.py`. It fails without the fix.

**Cost.** None.

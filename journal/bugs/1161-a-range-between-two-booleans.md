# 1161. A range between two of NumPy's booleans gave an answer

Status: current

Area: checks and costs

**How it showed.** The compiler's fuzzer, in its mixed mode on seed 10805702013: `np.arange(np.float64(x) > 0, True)` gave a range, where NumPy raises a `TypeError`.

**Cause.** NumPy finds the count from `stop - start`, and its booleans cannot be subtracted. The library made integers of both first.

**Fix.** It subtracts two booleans as NumPy does, so the rule for that subtraction applies. Python's own booleans still give a range.

**Test.** The two cases of `np.arange` that `tests/model/test_corners.py` requires to be stopped. Both fail without the fix.

**Cost.** None.

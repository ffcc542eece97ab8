# 1301. `np.fmod(table, None)` was reported as an internal error

Status: current

Area: the compiler

**How it showed.** The compiler's fuzzer, in its mixed mode with other limits of unrolling, on seed 11013052171. The model was refused, rightly, but with "Please report it".

**Cause.** A call with constant arguments is folded by calling the function. A `TypeError` means that it does not take them, and the library's own version then explains why.
NumPy's functions of two arguments raise an `AttributeError` instead, since they look for a method of their name on an object.

**Fix.** Folding treats both errors alike. The message is now "it needs a number or an array here, not None".

**Test.** The cases `np.fmod(1.5, None)` and `np.arctan2(WEIGHTS, None)` in `tests/model/test_corners.py`. Both fail without the fix.

**Cost.** None.

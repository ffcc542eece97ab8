# 1285. `np.arange` computed in other types than NumPy

Status: current

Area: security and limits

**How it showed.** In an attack on [1161](1161-a-range-between-two-booleans.md), ranges had other lengths or items than NumPy's. They had narrow integers that wrap round, a boolean start and step,
a `dtype` of float32 or bool, a span above `2**53`, or a count that underflows.

**Cause.** 1161 mended one case of a rule. NumPy finds the count and the second item in the types of the arguments, and the other items in the type of the result. The library widened them all.

**Fix.** The library follows that rule for every range, in place of the special case. Of 260 random calls, 9 were wrong before, and none is now. None is newly refused.

**Test.** Five cases of `np.arange` from `OCTETS` on, the one that underflows, and the one with `dtype=bool`, in `tests/model/test_corners.py`. All fail without the fix.

**Cost.** None. The module that resumes a simulation of 0.2 is unchanged.

# 1286. A percentile of narrow integers differed from NumPy's

Status: current

Area: security and limits

**How it showed.** `np.percentile` of an int16 table differed where two neighbours in order were more than 32,767 apart, as beside a fill value of -32,768.

**Cause.** NumPy subtracts the neighbours in their own type, which wraps round. The library made floats first.

**Fix.** It subtracts them as NumPy does.

**Test.** The case of `np.percentile(EXTREMES[: n + 1], 30)` in `tests/model/test_corners.py`. It fails without the fix.

**Cost.** The answer is NumPy's, which is then not the true percentile. `.astype(float)` gives that. The module that resumes a simulation of 0.2 is unchanged.

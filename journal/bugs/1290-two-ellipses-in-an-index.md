# 1290. Two `...` in an index crashed the compiler

Status: current

Area: security and limits

**How it showed.** `a[..., 0, ...]` raised `StopIteration`, with no line of the model.

**Cause.** The second `...` was taken for one more axis.

**Fix.** The model is refused at that line.

**Test.** The case of that index in `tests/model/test_corners.py`. It fails without the fix.

**Cost.** None.

# 7850. A model ran with an old translation, and large arrays stayed in memory

Status: current

Area: the compiler

**Who found it.** A second reading of [7802](../7802-a-translation-is-reused-while-its-reads-are-unchanged.md), before any release had it.
Harm: wrong answer.

**How it showed.** After these changes, `compile` gave the module of the old value:

- a `np.timedelta64` of 1 hour became one of 1 minute, or `range(0, 3, 2)` became `range(0, 4, 2)`, which equals it;
- a global changed that was read by `__bool__`, `__int__`, an enum's `_missing_` or a function from `np.frompyfunc`;
- a metaclass, a class attribute named like `_k_`, a view's `base` or a dtype's names changed;
- one NaN with two names became two NaNs.

An array also outlived `del`, however large, since even a record that could never be used was kept.

**Cause.** Some fingerprints left out a part of their value. And the design took the interpreter for the only reader, but Python itself
runs a class's special methods when the compiler folds constants or tests their truth.

**Fix.** Those parts are in the fingerprints. A class with any code of the user's has none, nor have over 4 MiB of data, counting a view's
base and a function's closure. A record that lacks one is dropped, and such a model is translated every time.

| option | outcome |
|---|---|
| list the methods that Python may call | NumPy calls ordinary ones too, such as `sum`. Not built |
| watch for the user's frames with `sys.setprofile` | it would displace a profiler. Not built |
| weak references | lists, dicts and cells have none. Not built |

The first rule also took Stratus's own `Levels` for a user's class, so a filter with a grid was never reused. Stratus's classes are now exempt.

**What remains.** Each of the 32 records keeps its functions' globals alive, and so whatever is later put into an object that it has read.

**Test.** `tests/model/test_reusing.py`.

# 7802. A translation is reused while what it read is unchanged

Status: current, and narrowed by [7850](bugs/7850-a-stale-translation.md)

**Problem.** A fork of the filter with another `rtps` cost the client 2.6 to 4.3 processor seconds, on a busy machine. The module was reused, but its key is the translated text. So the model was translated
for the request, for the cross-check, and again just before the check, to see whether a global had changed. That was 3.99 s of a profile's 4.88.

| option | outcome |
|---|---|
| pass one translation along | two of three remain at best, since the last is there to notice changes. Not built |
| let `with_parameters` keep its source's translation | a global that is changed between two forks would silently be ignored. Not built |
| hash all that the functions can reach by name | misses `getattr` and imports, and walks data that the model never reads. Not built |
| **record each read from outside as it is translated, and repeat the reads** | chosen |

The interpreter reaches the outside in four places: a global, a closure's cell, an import, and an attribute of a constant. Each value gets a fingerprint of its identity and contents.
Only known types have one, so a model that reads anything else is translated every time, as before. The filter makes 110 reads, and checking them takes 2 ms.

**Gain.** A fork and its run cost the client 0.37 to 0.42 s. Most of that is the cross-check's plain Python, which runs for each value.

**What remains.** The cross-check's child process still compiles the module to native code for each value. Each node derives the fast path's formulas again, since those hold the parameters as constants.

**Traps.** The compiler knows a model's own `parameters` by identity, so a model that reaches them through a global, or through `__dict__`, is never reused. Tests change the limits of unrolling
and compile the same functions again, so those limits are part of the key, or the tests would have compared a module with itself.

**Test.** `tests/model/test_reusing.py` changes 37 kinds of value, and compares each module with a fresh translation.

# 3002. A default argument was replaced by the state

Status: current

Area: the compiler

**Who found it.** An outside test of the compiler.

**How it showed.** `aggregate(cell, total, clip=False)` got `state` for `clip`, and took the other branch in every cell. The cross-check agreed.

**Cause.** The compiler and plain Python each counted all of a function's parameters.

**Fix.** `model/signatures.py` decides for both. A parameter keeps its default, unless it is `state=None` or the like in that argument's own place. A default on any other parameter with an argument's name could mean either, and is refused.

**Test.** `tests/model/test_ordinary_calls.py`, and `random_models/bare.py`, whose oracle is an ordinary call.

**Cost.** A model that was miscompiled gets another module, so its script no longer resumes the stored simulation.

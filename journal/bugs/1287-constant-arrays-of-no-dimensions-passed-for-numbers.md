# 1287. Constant arrays of no dimensions passed for numbers

Status: current

Area: security and limits

**How it showed.** In an attack on [1103](1103-tests-of-type-and-masked-constants.md), `isinstance` and `+=` took such an array for a number if it came from a tuple by a run-time index, or from `.astype`.
`round`, `math.trunc` and a dict's key gave an answer where Python raises an error. `hasattr`, `getattr` with a default and `.__class__` gave a number's answer.

**Cause.** 1103 recorded these constants, but most checks asked only about arrays that are made at run time.

**Fix.** Every check asks about both kinds. Folding and a constant lookup give Python the array itself. An item that is picked from a table has its sources recorded, like any other.

**Test.** `adds_to_a_converted_constant_array_of_no_dimensions` and the eight cases after it, in `tests/model/test_corners.py`. All fail without the fix.

**Cost.** NumPy has one `True` and one `False`. So a model that reads a constant boolean array of no dimensions fails if it also uses that constant of NumPy as a key. `bool(...)` mends it. The module that resumes a simulation of 0.2 is unchanged.

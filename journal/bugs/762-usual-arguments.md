# 762. The listed functions take their usual arguments

Status: current

Area: the compiler

## How it showed

20 calls that the guide allows were refused, such as `np.linalg.norm(m, axis=1)` and `list.index(v, 1)`. Some that Python rejects gave an
answer, and `np.interp` in decreasing pressures gave other nonsense than NumPy's.

## The cause

The library's signatures lacked those arguments, and it did not check what NumPy assumes.

## The fix

They are taken, with a few more: `dtype`, `prepend`, `append`, `offset`, `return_counts`, `posinf` and `neginf`. `np.sign`, `round` and
`np.quantile` of NumPy's booleans, and `np.clip` with one bound, fail as in Python. A search in values that decrease is an error.
`np.inner` of a number and a matrix no longer transposes it. `np.round` of booleans, a float16 in NumPy, is refused.

`copysign` still takes a NaN as positive, as an older test requires. Python's own answer there depends on the processor.

## The test

`CALLS` in `tests/model/test_corners.py`, and the cases before it.

## What it cost

A search in an array that is not a constant first reads all of it. One in unordered values fails even where both answers were equal by chance.

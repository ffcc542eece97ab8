# 761. Views and copies are told apart

Status: current

Area: the compiler

## How it showed

`matrix[0] = np.diag(matrix)[::-1]` read what it had written. `+=` on an array of no dimensions did not reach its other names. `ravel` of
joined transposes was a view. Each call of a cached function made a new list.

## The cause

A read-only array was taken for a table, an array of no dimensions is held as a number, a join forgot the order of its parts, and
`functools.cache` was dropped.

## The fix

A diagonal is marked as a view of what can change. `+=` rebinds each name of such a number, or is refused. A join of transposes is marked as
one. What a cached function returns is read-only.

## The test

The cases under "Shared values" in `tests/model/test_corners.py`.

## What it cost

`ravel` and `reshape` of joined transposes are refused even if only read, as they were for one transpose; `.flatten()` works. A change to a
cached value is refused: in Python it would last from one cell to the next.

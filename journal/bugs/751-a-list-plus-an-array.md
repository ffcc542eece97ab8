# 751. `+=` of an array makes a list an array

Status: current

Area: the compiler

## How it showed

`wind = [0.0, 0.0]; wind += x * direction` appended, and left the zeros. An array times a namedtuple called its `__rmul__`.

## The cause

The list's own operator was tried first. Python tries the numeric operator of the array first, and NumPy takes a tuple for an array.

## The fix

The operators are tried in Python's order.

## The test

The cases under "Operators" in `tests/model/test_corners.py`. All three failed before.

## What it cost

An array on the left of another object with a reflected operator is refused: NumPy would make an array of objects.

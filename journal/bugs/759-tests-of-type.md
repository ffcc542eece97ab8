# 759. `match`, `isinstance` and `getattr` answer as Python does, or are refused

Status: current

Area: the compiler

## How it showed

`case [u, v]` did not match an array or a deque. A frozenset was a set, an empty sum a float, and a combination of flags an `int`.
`getattr` gave its default for an attribute that only the compiler lacks.

## The cause

Each test used the compiler's idea of the type, which is coarser than Python's.

## The fix

`match` tests the flag of the type that Python tests. A frozenset has its own class. The other three are refused where the answer
depends on the path.

## The test

The cases under "Tests of type" in `tests/model/test_corners.py`.

## What it cost

`isinstance(sum(values), float)` is refused if `values` may be empty.

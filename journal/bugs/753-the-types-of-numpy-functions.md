# 753. NumPy's functions compute in NumPy's types

Status: current

Area: the compiler

## How it showed

`np.average` of int16 heights with uint8 weights was -122, not 814. `isclose`, `arange`, `nan_to_num`, `ones(dtype=None)`, `hypot`,
`clip`, `heaviside` and `quantile` of integers at 0 or 1 also used other types than NumPy does. `np.float32(0.1) in {0.1}` was true.

## The cause

The library's versions used the types of their arguments. Keys were compared with `==`, which rounds a Python float to float32.

## The fix

Each widens, or keeps its type, as NumPy does. A float32 key is widened before it is compared.

## The test

The cases under "The types in which NumPy computes" in `tests/model/test_corners.py`.

## What it cost

`np.hypot` and the like of two narrow integers is refused where NumPy computes in float32, as it already was for one.

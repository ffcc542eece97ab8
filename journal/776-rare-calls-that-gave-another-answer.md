# 776. Rare calls that gave another answer than Python

Status: current

## How it showed

Random programs found five. `np.arange(2, stop)` gave floats where `stop` was `None`, if it was a float on another path.
`np.inner(True, [])` and `np.dot(3, [])` gave floats. `np.percentile` of an empty matrix of shares gave an answer, and so did `matrix @= vector`, and NumPy's
boolean as an index, a length or a bound, where Python raises an error.

## The cause

The library's `arange` joined its two paths before it chose a type. NumPy gives an empty list in a product the type of the other
operand. The last three were not checked.

## The fix

`arange` makes a range on each path. The others fail when they run, at the model's line.

## The test

The cases from `multiplies_a_boolean_by_an_empty_list` to `takes_a_matrix_of_quantiles` in `tests/model/test_corners.py`.

## What it cost

NumPy's boolean also fails as an index with NumPy before 2.3, which only warned, and as the shift of `np.roll` or the stop of `np.arange`. `int(...)` mends it.

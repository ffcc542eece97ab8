# 776. Rare calls that gave another answer than Python

Status: current

Area: the compiler

## How it showed

Random programs found these. `np.arange(2, stop)` gave floats where `stop` was `None`, if it was a float on another path.
`np.inner(True, [])` and `np.dot(3, [])` gave floats. `np.percentile` of an empty matrix of shares gave an answer, and so did `matrix @= vector`, and NumPy's
boolean as an index, a length or a bound, where Python raises an error. So did a lookup of a key that holds a list.
`np.clip` of float32 rounded a lower bound of 0.1 to float32, though the upper bound was a float64.

## The cause

The library's `arange` joined its two paths before it chose a type. NumPy gives an empty list in a product the type of the other
operand. `clip` applied one bound at a time. The others were not checked.

## The fix

`arange` makes a range on each path, and `clip` takes its type from all three arguments. The others fail when they run, at the model's line.

## The test

The cases from `multiplies_a_boolean_by_an_empty_list` to `takes_a_matrix_of_quantiles` in `tests/model/test_corners.py`.

## What it cost

NumPy's boolean also fails as an index with NumPy before 2.3, which only warned, and as the shift of `np.roll` or the stop of `np.arange`. `int(...)` mends it.
A key is checked only when it is compared with another, so an empty dict still takes a list.

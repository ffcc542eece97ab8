# 768. A reduction along an axis knows its type, even of no rows

Status: current

Area: the compiler

## How it showed

`np.count_nonzero(table[mask] > 0, axis=1)`, joined to another array, failed as it ran if the mask selected no row. 0.2 gave NumPy's
answer. `np.argmax` with two axes gave an answer, where NumPy raises an error.

`np.full` of an empty list of integers had integers, where NumPy's has floats.

## The cause

The library builds such a result from a list, and an empty list's type is in doubt (journal 756). Every reduction had been given
tuples of axes (journal 762).

## The fix

The result keeps only the doubts about its argument. `argmax` and `argmin` refuse a tuple. `np.full` passes on the doubt about its list.

## The test

`reduces_the_rows_that_a_mask_selects`, `fills_an_array_from_an_empty_list` and `finds_the_greatest_along_two_axes` in `tests/model/test_corners.py`.

## What it cost

Nothing.

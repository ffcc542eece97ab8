# 1100. Axes, indices and methods that Python rejects gave an answer

Status: current

Area: the compiler

## How it showed

Journal 949 left three calls open: `a.cumsum(True)`, `a[x, ()]` with a float, and `True.is_integer()` in Python 3.11. Of 250 calls written around them and
the fixes of journal 776, 948 and 949, 48 gave an answer where Python raises an error, and one was an internal error.

## The cause

- A boolean passed for an integer as an axis, and a list for a tuple of axes.
- Arrays of indices were checked item by item, so nothing was checked if they selected no item.
- The library has one set of methods for all numbers, though each class has only some of them.

## The fix

- A boolean is refused as an axis, also in `transpose`. A reduction takes several axes only in a tuple.
- Each index is checked whatever the others select: their count, a number's type and range, and an array's type.
- A number has a method only if its class has it in the Python that compiles the model. If that depends on the path, the model is refused.

Three of the 48 still answer, such as `max(x, 0).is_integer()`. They are exception 4 of docs/models.md: that value is always a float.

## The test

The cases from `(DIRECTIONS * x).cumsum(True)` to `(x > 0).is_integer()` in `tests/model/test_corners.py`. All 17 fail without the fix.

## What it cost

Two kinds of model that 0.2 had right are refused. The module that resumes a simulation of 0.2 has none of these checks.

- A boolean axis in the few functions that take one, such as `np.median` and `np.stack`. One rule for all functions is easier to keep right.
- `.clip` or `.astype` of a number that is Python's on some path, such as a total that starts at `0.0` and adds items of a table. Compiled code does not know
  which path was taken, and Python fails if the loop has no turn. `.item()` was refused for that reason already. `np.clip(total, ...)` and `int(total)` compile.

A model that indexes with an array may have another module than before, with the same bits. A simulation that 0.2 began resumes as journal 766 describes.

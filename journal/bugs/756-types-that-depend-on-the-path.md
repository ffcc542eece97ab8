# 756. A value that may be a boolean is marked

Status: current

Area: the compiler

## How it showed

A mask with `0` on one path became an array of indices. `np.array(items)` took its type from items that the list did not hold.

## The cause

A boolean that met an integer became one with no trace. An array's type came from all that its list might hold.

## The fix

Numbers and arrays have a mark for "may be boolean", and what NumPy does differently for booleans is refused on them. An array whose
list has items of several types checks at run time that NumPy would choose the same type. Joining an array that was made from an
empty list of integers, or asking for its `dtype`, is an error, since NumPy's holds floats.

## The test

The cases under "Types that depend on the path" in `tests/model/test_corners.py`.

## What it cost

These refusals include models in which the difference happened not to matter. The compiler cannot tell those apart. Each error says
to write `int(...)` or to give a `dtype`.

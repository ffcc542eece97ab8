# 1103. `isinstance` of an array of no dimensions, and the sum of a masked constant

Status: current

Area: the compiler

## How it showed

Attacks on journal 752 and 759 found two wrong answers.

- `isinstance(np.where(x > 0, x, 0.0), np.ndarray)` was false, and `isinstance(..., float)` true, as in 0.2. So it was for a constant such as `np.array(9.81)`,
  and `+=` on that constant gave a new number, where Python changes the constant.
- `np.sum(table)` counted masked items, if the table was unpacked from a constant tuple or came from `functools.partial`. 0.2 had that right.

## The cause

An array of no dimensions is held as a number, and tests of type did not ask whether it was one. A constant one left no trace.

Journal 755 adds a constant table from left to right, and for that it took the table's data without its mask. A table that is read by name is refused before then.

## The fix

`isinstance` gives Python's answer for a number that is known to be such an array, and is refused if it is one on some paths only. So is `.__class__`.
`aliases.py` remembers the constant ones, and `+=` on what may be one is refused. The sum of a table with masked items is not folded, so it is refused like any other use.

## The test

The cases from `asks_whether_arrays_of_no_dimensions_are_floats` to `adds_up_a_constant_with_masked_items` in `tests/model/test_corners.py`. All six fail without the fix.

## What it cost

A model that took the wrong branch now takes the right one, and is refused if that calls a method which numbers lack here, such as `.mean()`. `np.mean(...)` compiles.
The sum of the masked table is refused, though 0.2 had it right: `.filled(0)` mends it. The module that resumes a simulation of 0.2 has none of these changes.

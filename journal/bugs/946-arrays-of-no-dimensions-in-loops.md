# 946. `+=` missed an array of no dimensions in a loop, a growing list or a recursion

Status: current

Area: the compiler

## How it showed

Journal 945 left these open: `+=` did not reach the other names of such an array from an earlier turn of a loop, a growing list or a recursion.
A value that was such an array, or a boolean, on some paths only was rounded or taken for a length, where NumPy raises a `TypeError`.

An attack on that fix found three more wrong answers after `a = np.array(x)`:

- `b = a if n else 1.0; a += 1` did not change `b`. The fix had followed merges in one direction only.
- `b = np.asarray(a); b += 1` did not change `a`.
- `a * f(a)`, where `f` adds to its argument, used the old value.

## The cause

Such an array is held as a number and known by its identity. Each `+=` was judged as it was compiled, when a loop's back edge and a list's later items were unknown.

## The fix

`aliases.py` records where each merged or loaded number comes from, each `+=` with the names that exist then, and each rounding or hashing.
It judges them once the whole model is compiled. A `+=` is refused at its line if its number may be an array that another variable, a waiting operand, a list or a recursion
holds. Rounding or hashing what may be such an array is refused, and so is a length that may be a boolean.

No type changes and no loop takes another pass, so a model that is accepted has the module that it had.

## The test

In `tests/model/test_corners.py`, the cases from `adds_to_an_array_from_an_earlier_turn` to `adds_to_numbers_beside_arrays_in_a_list_and_a_recursion`.
Eleven fail without the fix. Two were refused before too, and two show what must still compile.

Random programs that copy, keep and add to such arrays were compared with Python. Before the fix 26 of 421 were wrong, and after it none of 912.

## What it cost

The rule does not know whether the other name is read again, or whether a path is ever taken. So it refuses some models that had the right answer,
such as one that adds to an item of a growing list of `np.where` of numbers. Of those random programs it refuses 24%, where 15% were refused and 6% were wrong.
`a = a + b`, `float(...)` or `int(...)` mends each. The module that resumes a simulation of 0.2 has none of these checks.

# 945. Calls that NumPy rejects gave an answer, and `+=` missed a merged array of no dimensions

Status: current

Area: the compiler

## How it showed

Random programs found that `np.eye(x > 0)`, `np.sort(a, [])` and `round(np.array(x))` ran, where NumPy raises a `TypeError` (journal 943).

Fixing the last found a wrong answer. After `a = np.array(x) if n else np.array(1.0)`, or `a = arrays[n]`, or `.astype`, `a += 1` did not reach the array's other names.

## The cause

A length took any integer, and an `axis` that was false counted as 0. An array of no dimensions is held as a number, and the compiler knows it only by its
identity (journal 761), which a merge lost.

## The fix

A boolean as a length fails at its line, in every function that takes a shape. The `axis` of a sort must be an integer or `None`. `round` and `math.trunc` fail for an array of no dimensions.

A merge, and an index into a list, remember which such arrays the result may be. `+=` on it is refused if another variable may hold one of them.

## What stays open

The identity is still lost along a loop's back edge, in a list that grows and in a recursion. A loop's body is compiled before its back edge is known, so that
needs a part of the number's type, which all arithmetic would have to drop. It was not tried. Likewise a value that is a boolean or such an array on some paths only
passes for a length or is rounded. Journal 946 fixes both.

## Journal 940 and 942

A second reader tried 11 expressions with signs and NaNs and 21 with keys. Each gave Python's answer or an error that names its line.

## The test

In `tests/model/test_corners.py`, the cases from `takes_a_boolean_for_a_length` to `rounds_the_number_in_an_array_of_no_dimensions`, and the four
after `adds_to_an_array_of_no_dimensions`.

## What it cost

`t = rain if wet else x; t += 1` is refused if `rain` is `np.where` of numbers, even if `rain` is not read again. 0.2 had the right answer for that.
Write `t = t + 1`. The module that resumes a simulation of 0.2 has none of these checks.

# 1106. `+=` missed an array of no dimensions that waited in a generator

Status: current

Area: the compiler

## How it showed

A reader who did not write journal 1100, 1101 and 1103 attacked them with about 70 models, and compared each with Python and with 0.2.
One gave a wrong answer, as it did in 0.2: `for i, v in enumerate((a, a)): v += 1`, where `a` is such an array. The second turn had the old value.

## The cause

Journal 1101 counts the operands that wait on the stacks of a line's callers. A generator that waits at a `yield` is no caller of the loop's body, so its stack was left out.

## The fix

Those stacks count too, so the model is refused. A loop that visits each array once still compiles. No module changes.

## The test

`adds_to_an_array_that_a_generator_visits_twice` and `adds_to_an_array_that_waits_in_a_generator` in `tests/model/test_corners.py` fail without the fix.

## What it cost

None of the other models changed.

## Refusals that stay

0.2 had these right. Each is refused at its line, and a simulation that 0.2 began still resumes.

| model | why it stays | what compiles |
|---|---|---|
| `.clip` of a total that starts at `0.0`, in a loop that is not unrolled | the compiler would have to know that the loop has a turn | `np.clip(total, ...)` |
| `+=` on an `np.where` item of a list that grows, or has a computed index | it would have to know that no two items are one array | `a[i] = a[i] + b` |
| `+=` on `max(x, g)`, where `g` is a constant array of no dimensions | Python would change `g` on one path | `a = a + b` |
| `&=` on a constant `np.True_`, in a model that also reads a constant `np.array(True)` | NumPy has one `True`, so the two look the same | `a = a & b` |
| `.copy()` behind `isinstance(a, np.ndarray)` | journal 1103 | `np.array(a)` |

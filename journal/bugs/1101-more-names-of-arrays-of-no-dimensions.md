# 1101. More names of an array of no dimensions, and names that are never read

Status: current

Area: the compiler

## How it showed

A reader who did not write journal 946 attacked it with 101 models. These gave a wrong answer, as they did in 0.2:

- `u = wind[..., 0]` of a vector is a view in NumPy. It missed a later change to `wind`, and `u += 1` did not change `wind`.
- `+=` missed an array in a tuple or a bound method that waited as an operand, or in the tuple that a loop was visiting.
- It missed an array from `map(np.asarray, ...)`, from `np.asarray(a=...)` or from a cached function.

`+=` also stored a float or a vector in an array that cannot hold it, where NumPy raises an error.

Six ordinary models that 0.2 had right were refused. One is `q = np.where(...)`, then `sink = min(q, 0.3)` and `q -= sink`. Another adds to an item of a list of such values.

## The cause

The compiler did not know these to be arrays or names. And it counted every variable as a name, even one that is never read again.

## The fix

- Each of those is now recorded in `aliases.py`. A change to an array is refused while a view of one item that may be in it can still be read. So is `+=` on such a view,
  except in `wind[..., 0] += 1`.
- A local variable counts only while it is live, which `bytecode.py` works out. The tuple of a `for` loop does not count for the item that is being visited.
- `+=` now reaches the items of short lists and tuples, as it reached variables.

## The test

In `tests/model/test_corners.py`, the cases from `adds_to_an_array_in_a_waiting_tuple` to `steps_a_vector_by_views_of_its_items`. Fifteen fail without the fix.
The other two show what must still be refused, and what must still compile.

Random programs that copy, keep, view and add to such arrays were compared with Python:

| 900 programs | right | refused | wrong |
|---|---|---|---|
| before | 404 | 483 | 13 |
| after | 547 | 353 | 0 |

None of 1,200 further programs was wrong.

## What it cost

Of those programs 17 were right and are now refused. Fifteen have an index with `...`, and two leave a loop over a tuple of such arrays early.
The rule does not know which item a view shows, so `u = wind[..., 0]`, then `wind[1] = 0`, then a use of `u` is refused. `float(wind[..., 0])` mends it.
`+=` on such an array in a list that grows is still refused (journal 946). The module that resumes a simulation of 0.2 has none of these checks.

# 101. A loop is clipped only if its turns touch nothing that can change

Status: replaced by 232

**Problem.** A block skips the turns of a `nearby` loop whose cells belong to other blocks
([14](014-the-plain-loop.md)). That was allowed if no turn *assigned* a variable that outlives it, and
the trigger made no array. Three models passed that test and still differed between a cluster and the
reference:

| model | what carried over |
|---|---|
| `next(weights)` in the loop | an iterator's position, which changes with no assignment |
| `profile *= 1.01` on a parameter | the module's own constant, from one observation to the next |
| `np.zeros(2).flat[6]` | the arena, read out of bounds |

**Choice.** Each is closed by a positive rule.

- A turn may use an older variable only if its type is on a list of immutable ones: numbers, tuples of
  them, functions and read-only tables. An iterator is not.
- Every frozen array is typed read-only. As a second line, every write tests that its array has an
  owner, which a constant never has, whatever view it came through.
- `.flat` is not in the subset ([100](100-a-subset-of-numba.md)), arrays of indices and masks are
  tested against the array, and bounds are checked in Numba's library code too.

**Tried and withdrawn.** The first rule seemed to make the older one, "the trigger makes no array",
unnecessary: an array made inside a turn dies with it. Commit c13fbf8 removed that rule, and a flag and
ten lines with it. But an observation may make only 32 MiB of arrays in all. A loop that makes 35 MiB
then fails in the reference and succeeds in blocks that each run a part of it, which breaks
[12](012-failing-the-same-way.md). The rule is back, now with a test.

# 5706. `observations.write` silently drops the heights or pressures of a sounding

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer (DART then takes the rows as having no vertical place, and does not localise them). Promise: P147.
- How: a Dataset along the dimension `height` or `pressure`, or `df.set_index("height")`. `observe` and `departures` place its rows by that index. `write`, also of those departures,
  makes IODA with no height, or a sequence with `which_vert` -2 and -888888. Along `time` or `kind` it is refused: "The table has no column `time`". The same on 1fa55793.
- Cause: python/stratus/observations/tables.py:40 (0aeeb4ef) moves the dimension's coordinate to the index, and `write` (observations/__init__.py:47) reads only columns.
  Also there: a Dataset with a variable on any other dimension, which `observe` takes, gives pandas' bare `ValueError` (P67).

**Fix.** An index that says what or where an observation is counts as a column, in the usual units. A Dataset's rows are those of `value`.

**Test.** `test_the_index_of_a_profile_gives_its_heights`.

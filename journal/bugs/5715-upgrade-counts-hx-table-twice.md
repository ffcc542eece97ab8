# 5715. After the upgrade from 1fa55793, a script that runs again counts every table with `hx` twice

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P175, P99, P17, P90.
- How: a model with `kinds` and a vector column (`Kind("hx", ...)`), and `sim.observe(table)` with no id, where the table is a DataFrame with a column of arrays, which is what
  `observations.read` gives. Under the new release the same call adds a second batch, with no error or warning, so all past observations are assimilated again in the next iteration.
  31 of 60 forms of one table did so: nearly every DataFrame and dict of Series. Arrow tables, files and Datasets did not.
- Cause: 1fa55793's `kinds.adapted` turned an object column of vectors into a `list` before `default_id` hashed it (as one run of numbers). That loop is gone, and
  `Sender._as_in_format_9` (python/stratus/client/sending.py:172) calls today's `adapted`, so the former id is hashed as objects and matches nothing.
  In the same way (any model with kinds), a dict whose Series or DataArrays are in different orders counts twice: the former id is made after `paired_by_label`, which 1fa55793 lacked.

**Fix.** The former id is made from unpaired columns, with vectors as lists. Of 66 forms of a table under three models, sent by 1fa55793 and again after the upgrade, none counts twice. One is a conflict that names both ids.

**Test.** `test_a_table_of_vectors_is_found_under_its_id_of_format_9`.

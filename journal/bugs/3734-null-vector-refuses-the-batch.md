# 3734. One null in a column of vectors refuses the batch, also with `invalid="drop"`

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use
- **Promise:** P89 and P127
- **What a user sees:** An Arrow or Parquet list column has a null row, as `sim.diagnostics` itself gives for `hx`. The batch is refused with "all input arrays must have the same shape", though the field is `("f8?", 2)` and bad rows are to be dropped.
- **Cause:** `client/members.py:158` stacks `None` with the arrays. `client/kinds.py` mends this only for pandas columns, and only with `kinds`.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has a list of two nulls.
- **Fix:** A null row is a vector of missing values, in every kind of table.
- **Test:** `tests/cluster/test_table_columns.py`.

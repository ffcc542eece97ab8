# 3702. With `kinds`, a field or `kind` in a DataFrame's index is silently replaced

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P69 and P90
- **What a user sees:** `pd.concat({"sonde": a, "wind": b}, names=["kind"])` has `kind` in its index. A model of one kind takes every row as that kind. Any field that may be missing and is in the index (a sounding indexed by `height`, for `letkf`) becomes NaN in all rows. The same table through Arrow or Parquet is refused, or has its values.
- **Cause:** `client/columns.py:148` reads only `items()`, not named index levels. `client/kinds.py:46` and `:55` then supply a default for what they take as absent.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it calls `reset_index()` first.
- **Fix:** A named level of the index is a column, unless it is named like an axis.
- **Test:** `tests/cluster/test_table_columns.py`.

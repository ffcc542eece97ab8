# 3732. Times of the type `datetime64[30s]` or `[100ms]` are divided by 30 or 100

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P135
- **What a user sees:** A user rounds times with `times.astype("datetime64[30s]")` and sends them in a dict. 1 May 2026 reaches the model as 59,253,121 s, in 1971, with no word. Durations of 60 s become 2. `[10m]` is right.
- **Cause:** `client/columns.py:213` looks at the unit and not at its count (`np.datetime_data(...)[1]`), and `pa.array` ignores the count. `batch_ids._of_array` has the same line.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it casts them to `[s]` first.
- **Fix:** Times are cast to their plain unit, for the body and for the id.
- **Test:** `tests/cluster/test_table_columns.py`.

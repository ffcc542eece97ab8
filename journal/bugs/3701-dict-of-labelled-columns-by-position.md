# 3701. A batch that is a dict of Series or DataArrays is paired by position, against its labels

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P69
- **What a user sees:** `observe({"x": stations.x, "v": readings})`, with both indexed by station but in different orders (as after a `groupby`), puts each reading at another station, with no word. `pd.DataFrame(same)` and `xr.Dataset(same)` are placed rightly.
- **Cause:** `client/columns.py:148` and `:52` turn each column into an array by itself, and compare only lengths. The labels are known to the client: `batches.all_columns` hashes them.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it wraps the same dicts in a DataFrame and a Dataset.
- **Fix:** Columns with the same labels are put in one order, and other labels are refused.
- **Test:** `tests/cluster/test_table_columns.py`.

# 3709. A column with only nulls is refused for a field that may be missing

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use
- **Promise:** P127 and P89
- **What a user sees:** A sensor is out, so its column is all `None`. pandas, pyarrow and Parquet give that the type Null. The whole batch is refused ("has type Null, and needs numbers"), also with `invalid="drop"` and over HTTP, though the field is `"f8?"`. One number in the column makes it pass. A column of objects with `pd.NA` is refused too.
- **Cause:** `crates/http/src/batch/packer.rs:130` has no case for `DataType::Null`. `client/columns.py` (`_in_arrow`) calls `pa.array` without `from_pandas`.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has one number in the column, and NaN for `pd.NA`.
- **Fix:** The client and the node take a column of the type Null, and `pd.NA` is a null.
- **Test:** `tests/cluster/test_table_columns.py`.

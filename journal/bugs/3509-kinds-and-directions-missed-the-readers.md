# 3509. Kinds and directions missed the readers' rules

Status: current

Area: files and the filter

**Found by.** Outside tests of the readers, the filter and the clients.

**How it showed.** A wind counted as a temperature if the header was `KIND`, the folder was `kind=U`, or the kind was in
an index. Directions in CSV were ignored or raised a bare error. A file with one wrong kind was sent in part. 300 hPa
became 300 m, and a height in km was localised as metres.

**Cause.** The readers knew only the model's numeric fields, and other code used further columns later.

**Fix.** `column_types.usable_types` lists every column with its type, and a kind is a type. CSV cells and partitions
share one parser. A place that is also a field is sent in the units that placed it. Where z is an altitude, `level`
places nothing.

**Test.** `tests/cluster/test_table_columns.py`.

**Cost.** A Parquet file's footer is read up to twice more.

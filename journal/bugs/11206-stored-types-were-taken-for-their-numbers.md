# 11206. Periods, Spark's dates and Polars' categories were misread

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** May 2026 reached the model as 676 seconds. The year 2300 became 1715. A Categorical `kind` was refused in Arrow's words.

**Cause.** The client and the node ignored extension types, and read INT96 as nanoseconds of 64 bits. Arrow cannot cast a dictionary of string views.

**Fix.** Both refuse a used column of an extension type, and read INT96 as microseconds, which drops any finer part. The reference opens Parquet as the client does. Dictionaries are undone by the function that ids already used.

**Test.** `test_sparks_dates_keep_their_years_and_periods_are_refused`, and `tests/client/test_table_labels.py`.

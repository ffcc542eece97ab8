# 11601. A day's file was dropped for an equal one

Status: current

Area: the client

**How it showed.** An outside test of the client found it. Tuesday's `rain.csv` got Monday's acknowledgment if each folder was given in turn, even with another date in every row.

**Cause.** A stored id that was a tail of the path, with equal values in the model's columns, counted as the same file.

**Fix.** A repeat needs the real path and the bytes. See [11600](../11600-a-repeat-has-the-same-path-and-bytes.md).

**Test.** `test_the_next_days_file_is_not_dropped_for_the_last_days`.

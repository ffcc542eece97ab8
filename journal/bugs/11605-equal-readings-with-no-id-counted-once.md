# 11605. Equal readings with no id counted once

Status: current

Area: the client

**How it showed.** An outside test of the client found it. Two equal tables for one iteration were merged. There was no warning in `ingest`, or after a call that raised.

**Cause.** A table's id was a hash of its values.

**Fix.** Each such table is new, or is refused. See [11600](../11600-a-repeat-has-the-same-path-and-bytes.md).

**Test.** `test_equal_readings_all_count_in_one_cycle_and_in_the_next` and the others of `test_equal_tables.py`.

# 3004. A default id left out partitions and indexes

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** `observe` of `day=2/a.parquet` got the acknowledgment of `day=1/a.parquet`, if the readings were equal. With `kinds`, so did a file that differed only in its evenly spaced index.

**Cause.** The id was made from what was left after the table had been fitted to the model.

**Fix.** It also covers every column, label and partition of the table as it was given. The ids of all other tables are unchanged. If a batch is stored under the shorter id, nothing can tell whether it is this table, so the call is a conflict that gives both ids.

**Test.** `tests/cluster/test_whole_tables.py`, with ids that 1fa55793 made.

**Cost.** One more hash and one more request, for the tables whose ids changed.

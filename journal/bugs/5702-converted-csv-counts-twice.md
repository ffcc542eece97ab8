# 5702. A CSV file that was sent counts again as the Parquet file beside it

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P91, P17; formats.md "A CSV file beside a Parquet file of the same name. If it was sent before, it stays, and the Parquet file adds nothing."
- How: 1. `ingest(Csv(folder, missing=[-5]))`; the user converts `a.csv` to `a.parquet` and calls plain `ingest(folder)`, since Parquet needs no options. Every row counts twice.
  2. One value of `a.csv` is corrected before it is converted. All the other rows count twice, where changed rows should be a `ConflictError` (they are if the file only grew).
- Cause: python/stratus/client/sending.py:282 `_was_sent` (7def2e22) takes "the batch `a.csv` exists, but the file reads otherwise now" for "never sent", even under the file's own name.
  Before that commit the name sufficed. It is ambiguous, so it should be a conflict. (1fa55793 had no such rule, and also counted twice.)

**Fix.** If the CSV file's own id has other rows, the Parquet file is a conflict, which says how to add it. So the two share one id, as two CSV files of one name do, and equal rows under it are one batch. No client can tell those from a conversion in place.

**Test.** `test_a_file_that_was_changed_and_converted_is_a_conflict`. It replaces the test of 4746, which required such a file to be added.

**Cost.** The folder of 4746 is refused until its CSV file is moved away.

# 5748. A converted CSV file still counts twice through another folder, and an unrelated one is refused (5702)

Status: current

Area: the client

**Who found it.** An outside check of a fix.

- Harm: wrong answer; a refusal (regression). Promises: P91, P17.
- How: 1. `ingest(Csv("obs/day", missing=[-5]))`; `a.csv` is converted; `ingest("obs")` counts every row again as `day/a.parquet`. 2. The other order too. On all three builds.
  3. `ingest("mon")` has sent `a.csv`. `tue` has its own `a.csv` and `a.parquet`. `ingest("tue")` is a `ConflictError`. Right on 7bbb2b74 and 1fa55793. This is bug 4746 again; the journal states it as a cost, so the script leaves it out.
- Cause: python/stratus/client/sending.py:283 asks only `self.find(original.name)`, and none of the original's aliases.
- Control: both calls give the same folder.

**Fix.** A batch under another of the CSV file's names is a conflict too, if it has as many rows.

**Test.** `test_a_file_that_was_changed_and_converted_is_a_conflict_through_its_parent`.

# 5701. A file counts twice if a link and a folder with `=` are on its way (regression)

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P91, P17; formats.md "A file that was sent through another folder keeps its first id". All three cases count once on 1fa55793.
- How, with no warning:
  1. `obs -> lake/year=2026/obs`. `ingest("obs/day=3")`, then `ingest("obs")`: batches `day=3/a.parquet` and `year=2026/obs/day=3/a.parquet`.
  2. `runs/seed=1/in -> data` (a sweep's run folder). `ingest("data")`, then `ingest("runs/seed=1/in")`: `a.parquet` and `seed=1/in/a.parquet`. 3. The other order too.
- Cause: python/stratus/client/table_files.py:90 `_with_partitions` (7def2e22) looks behind a link only if the given path has no `=` of its own, so one file has
  different partitions by the folder that is given. sending.py:296 then drops each alias with fewer `=`. In 2 and 3, a `=` on the link's side is no partition of the file at all.
  In case 1 `ingest("obs/day=3")` also lacks the column `year`, and `observe(path)` gives the file two default ids (one on 1fa55793).

**Fix.** A file takes the partitions behind a link too (see 5747 for case 3), and is compared under the names of both ways.

**Test.** `test_a_file_has_the_same_partitions_through_a_link`.

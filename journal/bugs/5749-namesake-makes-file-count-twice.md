# 5749. A subfolder's file counts twice, if the parent folder has another file of the same name

Status: current

Area: the client

**Who found it.** An outside check of a fix.

- Harm: wrong answer. Promises: P91, P17. On all three builds. Found by the stress of clients; it needs no fault or race.
- How: `obs/a.csv` and `obs/day/a.csv` differ. `ingest("obs/day")` sends `a.csv`. `ingest("obs")` raises a `ConflictError` about `a.csv`, but has added `day/a.csv`, so those rows count twice, for good.
- Cause: python/stratus/client/sending.py:265 and table_files.py:89. The parent's file is listed first, and `unclaimed_name` claims the stored `a.csv` though its rows differ. The true owner's `claim` then fails,
  so it is sent under its longer name. Files whose rows match should claim first.
- Control: the parent's file is `b.csv`.

**Fix.** A file that has a stored batch's rows takes it from one that has not.

**Test.** `test_a_namesake_in_the_parent_folder_makes_no_file_count_again`.

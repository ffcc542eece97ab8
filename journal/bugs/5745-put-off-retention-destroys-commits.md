# 5745. A retention that was put off is carried out later, and destroys commits that a later call kept (regression)

Status: current

Area: the client

**Who found it.** An outside check of a fix.

- Harm: lost data. Promises: P3, P5, P35, P99. Cases 1 and 2 are right on 7bbb2b74. 2 is right on 1fa55793 too.
- How: 1. `ingest(d0); set_retention(5); run(10); ingest(d1); set_retention(None); run(300)`. A late file arrives in `d1`, and the script runs again. It ends with
  `retention=None`, but commits up to about 290 have expired. keeping.py assumes "by then it has repeated every call of its first run", which is false: the script is at commit 10 of 300.
  2. A job's `set_retention(5)` returns. The operator then sets `None` (acknowledged). The job's next run silently sets 5 again. The same for a put-off `untag`: it deletes a tag that another client has since set on another commit (case 3).
  4 (7bbb2b74 and 1fa55793 too; 5727 is not whole): a script that reads `sim.committed` first, as in `print("at", sim.committed)`, still destroys everything on its second run, with no warning.
- Cause: python/stratus/client/keeping.py:56 `catch_up` neither checks that `place.commit` has reached the old commit, nor that the tag or retention is still what it saw. 4: script_place.py:69.
- Control: no late file, no other client, and no look at `committed`.

**Fix.** Only a run past the old commits ends the wait, and what others have changed meanwhile stands. A look at `committed` no longer ends the protection.

**Test.** `test_late_input_and_later_changes_undo_nothing_that_is_kept`.

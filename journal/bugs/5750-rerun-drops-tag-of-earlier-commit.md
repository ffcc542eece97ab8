# 5750. A script that tags a commit before the one it has run to loses both when it runs again

Status: superseded by [6500](../6500-tags-change-at-once.md)

Area: the client

**Who found it.** An outside check of a fix.

- Harm: lost data. Promises: P4, P99; reference.md "frees nothing that it kept later". On all three builds (a variant that 5700 and 5727 miss).
- How: each cycle does `run(20*k + 10); untag("bg"); tag("bg", 20*k)`, and a forecast follows. In the second run the last `untag` deletes the tag, commit 40 expires at once, and `tag` raises `ExpiredError`.
  The script never reads `committed`, and does nothing new.
- Cause: python/stratus/client/keeping.py:44 puts an `untag` off only if the old tag is `>= place.commit`.
- Control: it tags the commit that it has run to.

**Fix.** `untag` leaves any tag that the handle found. Only a move forwards, to a commit that the script has passed, is made at once.

**Test.** `test_a_script_that_tags_an_earlier_commit_can_run_again`.

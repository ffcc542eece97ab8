# 5743. A script that runs again moves its tag to the newest commit, and the tagged one is lost (regression)

Status: superseded by [6500](../6500-tags-change-at-once.md)

Area: the client

**Who found it.** An outside check of a fix.

- Harm: lost data. Promises: P4, P99; reference.md "frees nothing that it kept later". Cases 1 and 2 are right on 7bbb2b74, wrong on 70547126 (5700's fix) and 1fa55793.
- How: each cycle keeps its background: `observe; untag("bg"); tag("bg", sim.committed); run(...)`. The second run moves `bg` from 40 to 60, and 40 expires for good,
  just after `untag` has warned that the tag is kept. 2: `tag("bg")`, in a script that has read `sim.committed` once. 3 (7bbb2b74 too): `untag; tag("bg")` come before the cycle's `observe`.
  4 (7bbb2b74 too): `tag("bg", sim.committed - 1)` after each run.
- Cause: python/stratus/client/keeping.py:38 `tag` deletes the left tag whenever script_place.py:71 `has_passed` is false, as before the first `run` (`_has_run`).
  `_delete` also drops it from `_old_tags`, so no later cycle is protected.
- The opposite error is 5744. Both would go if the *move* were put off too, and made in `catch_up` (before the new run is asked for), or if the ambiguous call raised.
- Control: the script names the commit by its own number (cases 1 to 3).

**Fix.** Up to its first run such a script makes the very calls of the job in 5700, which must move the tag. So the move is made, and the old commit gets a second name. A repeated run moves the tag back, and a new one frees the old commit.

**Test.** `test_a_script_that_tags_the_newest_commit_first_can_run_again`.

**Cost.** A job that moves a tag and never runs keeps one more commit.

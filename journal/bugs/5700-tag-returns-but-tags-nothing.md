# 5700. `tag` returns as if it had tagged, but sends nothing, and the commit expires (regression)

Status: superseded by [6500](../6500-tags-change-at-once.md)

Area: the client

**Who found it.** An outside test of the clients.

- Harm: lost data. Promises: P4, P38. It works on 1fa55793.
- How: a job resumes with `cluster.simulation(name, model)` (with or without `initial`), ingests a folder that has no new file, and moves a tag:
  `sim.untag("best"); sim.tag("best", sim.committed)`. `untag` only warns. `tag` returns 10 with no warning and no request. The tag stays at 5, so `read("best")` is the
  wrong commit, and commit 10 expires in the next run. An edited script (`tag("best", 8)` for 5) does the same.
- Cause: python/stratus/client/simulation.py:574 (`moved_tags` and `is_behind`) assumes that the first run made this very call. `ScriptPlace.is_behind`
  (script_place.py:58) is true for any handle that has sent one old batch again, even with `has_looked`; 5b7c0b8b extended that to handles with no `initial`.
  A repeat can never ask for a commit later than the stored tag's by moving it forwards, and a swallowed move is never made up for when the handle stops being behind
  (here `run(until=300)`). The same test makes such a job's `untag` and `set_retention` free nothing.

**Fix.** `tag` is passed over only for a commit that the script has got to. Any other call carries out the `untag` that was put off, and sets the tag.

**Test.** `test_a_job_that_sends_old_input_again_can_move_a_tag`.

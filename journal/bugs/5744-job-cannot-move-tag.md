# 5744. An hourly job's `tag` still returns as if it had tagged, and the commit expires (5700 is not whole)

Status: superseded by [6500](../6500-tags-change-at-once.md)

Area: the client

**Who found it.** An outside check of a fix.

- Harm: lost data. Promises: P4, P38. Right on 1fa55793; wrong on 7bbb2b74 and 70547126.
- How: 1. `sim = cluster.simulation(name, model, initial); sim.ingest(folder)` (no new file); `sim.untag("prev"); sim.tag("prev"); sim.run(sim.committed + 100)`.
  `tag` returns 0, the tag stays where it was, and the newest commit expires. This is the one case, `(True, None)`, that the fix's test leaves out.
  2. The job begins with a fixed spin-up, `sim.run(10)`, then `untag("prev"); tag("prev", sim.committed)`. `tag` returns 110, and the tag stays at 10, also after the job has run on.
- Cause: python/stratus/client/script_place.py:76 and :78 (`_has_run and iteration == _old_commit`); keeping.py:60 `catch_up` forgets a move that was passed over, though the handle then does something new.
- Control: the job uses `cluster.open`.

**Fix.** A move that was passed over is made when the handle runs further, if the tag is still where it was.

**Test.** `test_a_jobs_tag_has_moved_once_it_runs_further`.

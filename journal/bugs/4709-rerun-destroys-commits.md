# 4709. A script that moves a tag, or changes the retention, destroys its own results when it runs again

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** lost data

**Promise:** P99; tutorial.md: "You can always run a script again ... after success, it changes nothing". Each call does what it documents, so the script-level promise is what breaks

**How it showed:** (1) Each cycle does `run(k); untag('analysis'); tag('analysis', k)`, which is the only way to move a tag, and what the error advises. A forecast then runs on. Run again, the first `untag` frees the last analysis, which expires for good, and `tag` raises ExpiredError for the first cycle's commit. The script can then never get past that line. (2) `set_retention(2)` for a spin-up, then `set_retention(None)` for the run that is to be kept. Run again, it succeeds, and all commits before 150 are gone, with no error.

**Cause:** python/stratus/client/simulation.py, `untag`, `tag` and `set_retention` (lines 543-578) ignore `ScriptPlace` and `_reached`, which show that the handle is repeating an earlier part of the history.

**Control:** each script runs once.

**Fix.** A handle that began at the first commit, has repeated a batch or a run, and has not reached the newest commit, is behind. Its `untag` leaves a tag of a later commit, and its `set_retention` does not go below the retention that it found. Both say so.

A call that comes before any batch or run shows no repeat, and is just what an owner writes to free space. It takes effect, as P5 requires. `retention=` is the way to state a first retention.

**Test.** `test_a_script_that_runs_again_frees_nothing_that_it_kept_later`.

# 5727. A script that runs again destroys the commits that it kept, if it calls `set_retention` or `untag` before its first batch or run

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: lost data. Promises: P99 ("after success, it changes nothing"); reference.md "While a script that runs again is behind the newest commit, neither `untag` nor `set_retention` frees what it kept later".
- How: `sim = cluster.simulation(name, model, initial); sim.set_retention(5); sim.run(10)` (spin-up); `sim.set_retention(None); sim.run(300)`. The second run expires all old commits for good, with no warning.
  So does a clean-up `untag("best")` at the top. Also on 1fa55793.
- Cause: python/stratus/client/script_place.py:60 `is_behind` needs `has_begun`. At that point the script cannot be told from a one-off program; the reverse error is
  5700. Raising, where the two cannot be told apart, would lose nothing in either.

**Fix.** A handle that was given the first state may be a repeat from its first call. What it frees is put off, and is carried out when it sends new input or asks for a new iteration.

**Test.** `test_what_a_script_frees_first_is_kept_until_it_does_something_new`.

**Cost.** A program that only frees needs a handle from `cluster.open`, or one with no `initial`. A warning says so.

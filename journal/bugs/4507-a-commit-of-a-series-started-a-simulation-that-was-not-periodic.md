# 4507. A commit of a series started a simulation that was not periodic

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** A simulation from `series.isel(time=k)` of a ring had edges, with no word.

**Cause.** Only a single commit's Dataset had `stratus_periodic`.

**Fix.** The one function that labels both adds it.

**Test.** `test_a_commit_of_a_series_starts_a_simulation_with_its_periodic_axes`.

# 4723. A script that is run again after the upgrade silently repeats its `assign` that has no id

Status: current

Area: the client

**Who found it.** An outside test of the operator's tools.

- **Harm:** wrong answer
- **Promise:** P175 ("An old script that runs again counts no batch twice, or raises a ConflictError"), P99; changelog: "A script that runs again repeats no assignment".
- **How it showed:** `run(5); assign({'t': 100}); run(10)` succeeds under 1fa55793. After the upgrade the same script succeeds again, and has booked the assignment
  for iteration 11: commit 11 has 101, not 106. The control (new release both times) gives the ConflictError. 1fa55793 had this too (K19); fix 3013 misses its simulations.
- **Cause:** 1fa55793 named such an assignment `uuid4().hex`. client/assignment.py:57 looks only for the new name. `observe` has `FormerId` for this; `assign` never compares with stored assignments that have an id of 32 hex digits.
- **The same mistake elsewhere (seen once):** `observe` with no id of a table with an unused `datetime64[30s]` column also counts twice after the upgrade (fix 3732 changed its hash, with no FormerId).

**Fix.** In a simulation of an earlier release, an assignment with no id is compared with those that have a random id at the script's place in the history. The same values are the conflict of 3013.

A table with a column such as `datetime64[30s]` is also looked for under the id that 1fa55793 gave it (3732).

**Test.** `test_an_assignment_with_an_earlier_releases_random_id_does_not_count_again`.

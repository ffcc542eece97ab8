# 3735. `attributes=state.attrs` keeps another simulation's digest and periodic axes

Status: current

Area: files and the filter

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P70 and P13
- **What a user sees:** A user carries a commit's global attributes to a new simulation that is not periodic. Its commits and exports then say `stratus_periodic`, so a simulation that starts from its export silently wraps round. Its series also carry the other simulation's `stratus_digest` and `stratus_iteration`.
- **Cause:** `client/definition.py` (`define`) stores the caller's `stratus_*` attributes. `client/state.py` and `http/src/routes/commits.rs` (`zarr`) override `stratus_periodic` only if an axis is periodic.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it copies only the title.
- **Fix:** A new simulation keeps none of the attributes that describe a commit.
- **Test:** `test_attributes_that_are_copied_from_a_commit_say_nothing_of_another`.

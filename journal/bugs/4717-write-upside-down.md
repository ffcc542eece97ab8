# 4717. `files.write` ignores the state's z, so a Dataset with its levels reversed is written upside down

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** wrong answer (the files are replaced in place)

**Promise:** P69, P146; CHANGELOG: every member file is compared with the simulation's grid in `write`

**How it showed:** `files.write(state.sortby('z', ascending=False))`, as after a top-down step of post-processing, replaces the files with T upside down, and no error. The Dataset's `z` and `height` both say which level is which. `assign` of the same Dataset turns it back, and `write` refuses a reversed y.

**Cause:** python/stratus/member_files/__init__.py:93 checks only `_horizontal_grid(state)`, and writing.py `fetch` takes levels by position.

**Control:** the levels are in their own order.

**Fix.** `write` refuses levels that are not in their grid's order, with every file untouched.

**Test.** `test_a_state_whose_levels_are_reversed_is_not_written`.

# 5728. `files.write` overwrites the members upside down, if a state on eta levels was sorted

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer, in the only copy of the member files. Needs the user's `sortby("z")` or flip, so it is rare. Promises: P69, P146.
- How: `levels=[0.9, 0.7, 0.4, 0.1], vertical={"long_name": "eta"}`, then `files.write(state.sortby("z"))`. In metres or hPa this is refused. Level numbers with `positive: "up"` pass reversed too.
- Cause: python/stratus/member_files/__init__.py:197 (0aeeb4ef) takes the state's own first step as upwards. Uneven levels have no `spacing` that records the grid's direction.

**Fix.** A commit's z keeps its direction in its encoding, which sorting leaves alone.

**Test.** `test_eta_levels_that_were_sorted_are_not_written`.

# 3705. A simulation that starts from an export has another vertical axis

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P70, P69 and P136
- **What a user sees:** With `levels=[0, 1, 5], vertical={"units": "km"}`, an observation with `level=5` lands on the top level. In a simulation that starts from its export, the same row lands on the ground, with no word. With evenly spaced `levels=` and no projection, the new simulation refuses every `level` or `height`.
- **Cause:** `client/coordinates.py:251` takes any z in a unit of length for an altitude, before it looks whether Stratus wrote it, and the levels become metres. `:54` drops `levels` that are even, and `grid.py:110` then drops `vertical`. (It is not the known find about heights over terrain.)
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it also gives `grid=`.
- **Fix:** A commit's z is taken as it was written.
- **Test:** `tests/client/test_grid_labels.py`.

# 3707. `assign` and `initial` may overwrite the heights over terrain, after which no client can observe

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise (a simulation that is unusable), in plain use
- **Promise:** P69, P99 and P176
- **What a user sees:** Over terrain, `assign(forecast)` takes a variable `height` of the Dataset with the other fields, though it differs from the grid's (here by 2 m). After the next commit every new handle, and the script when it is run again, gets `ConflictError` from `observe`, `ingest`, `batch`, `probe` and `grid`. The old handle goes on placing rows by the old heights. An `initial` with its own `height` does the same from iteration 0.
- **Cause:** `client/fields.py:114` prefers the source's `height` to the grid's, and `Declaration.narrowed` keeps it for an assignment. Only `Simulation.grid` (`client/simulation.py:83`) compares it, after it has been committed.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has the same heights as the grid.
- **Fix:** A source's `height` is compared with the grid's, and refused if it differs.
- **Test:** `tests/client/test_grid_labels.py`.

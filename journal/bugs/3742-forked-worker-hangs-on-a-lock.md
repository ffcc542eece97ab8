# 3742. A forked worker hangs for ever if another thread was beginning to read a Dataset

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** crash or hang, in plain use of threads beside `multiprocessing`, on Python 3.11
- **Promise:** P68
- **What a user sees:** One thread reads the results of `run`, and the main thread starts a `multiprocessing.Pool`. A worker that reads any Dataset from `run` never returns, with no timeout.
- **Cause:** `client/lease.py:138` takes the lease, a request, inside `functools.cached_property`. On Python 3.11 that holds one lock for the whole class, which the child inherits locked (seen in the child's stack). `Simulation.grid` (`client/simulation.py:76`) also makes requests under such a lock.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it ends the thread first.
- **Fix:** Leases, handles, grids, models and member files use `stratus.cached.cached_property`, which takes no lock.
- **Test:** `test_a_first_read_holds_no_lock_that_a_forked_process_could_inherit`.

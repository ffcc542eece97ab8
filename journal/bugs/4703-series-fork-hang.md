# 4703. A forked worker hangs for ever on a series that another thread was reading

Status: current

Area: forks and failed models

**Who found it.** An outside test of the clients.

**Harm:** crash or hang

**Promise:** P68 (Datasets may be shared by threads and used in other processes); the same mistake as 3742, in another place

**How it showed:** A thread loads part of `sim.read(slice(None))`. Meanwhile the script starts a `multiprocessing` worker (fork, the default on Linux up to Python 3.13), which reads one value of that Dataset. The worker never returns, and no timeout applies. The window is the whole read, with its replay.

**Cause:** python/stratus/client/series.py:95: `Series.read` holds `self._lock` during all its requests, and the child inherits it locked. Nothing resets it at a fork.

**Control:** the thread ends before the worker is forked.

**Fix.** A series, the cross-check and the naming of assignments have a lock that is free in a forked child. A fork waits for a compilation, since LLVM's own state would be torn.

**Test.** `test_a_forked_process_reads_a_series_that_another_thread_was_reading`.

# 4727. If the client's fingerprint process is killed, files that are ingested through another folder silently count twice

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P91, P134, P17

**How it showed:** `ingest('all/day')`, then `ingest('all')`. To see that a file is in already, the client runs `stratus-node fingerprint` as a child process. If that is killed, as by the out-of-memory killer, the file is taken for a new one, and all its rows count again, with no error or warning. The script kills its own children of that kind during the second call. By the code, the same follows if the child cannot be started (a limit on processes, or a missing program).

**Cause:** python/stratus/client/sending.py:359-361 (`_fingerprint`) gives None for an OSError or any exit status, and `_has_rows` reads None as "other rows".

**Control:** nothing is killed.

**Fix.** A comparison that could not be made raises, unless a node is about to make it.

**Test.** `test_a_comparison_that_is_killed_makes_no_file_count_again`.

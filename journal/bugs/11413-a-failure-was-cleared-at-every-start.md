# 11413. The service cleared a failure again at every start

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it in the code. The manual says that a failure which no trial repeats is cleared once. Under the shipped unit, which restarts the service, it would be cleared every ten seconds, even if that work crashes nodes.

**Cause.** The iterations that had been retried were kept only in memory.

**Fix.** The journal keeps the iteration until the simulation has passed it, or has gone back.

**Test.** `test_a_failure_is_cleared_once_however_often_the_service_starts`.

# 1326. A batch that was refused for a failed model was recorded

Status: current

Area: the client

**How it showed.** We attacked [1134](1134-a-recorded-batch-and-a-revoked-token.md). A request was held up on its way, the next attempt got 422, and the call raised `ModelError`.
The failure was then cleared, and the first request was recorded (P18).

**Cause.** A failure was taken to be final. `clear_failure` ends it.

**Fix.** A 422 is treated like a 401. It raises `UnavailableError` if an attempt of that call may take effect. The next call raises `ModelError`.

**Test.** `test_a_batch_is_not_refused_for_a_failure_that_is_cleared_before_it_arrives` fails without the fix.

**Cost.** Such a refusal waits up to 10 s for the call's other attempts.

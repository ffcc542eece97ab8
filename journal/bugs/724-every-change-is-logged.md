# 724. A change left no line in the log if its client hung up

Status: current

Area: security and limits

**How it showed.** 38 of 40 deletions were in no log, when the client closed its connection a few milliseconds after asking. A `write`
token's attempt to make an administrator's token was not logged either.

**Cause.** The line was written after the handler returned, and hyper drops a handler whose connection closes. Refusals returned before that line.

**Fix** (`crates/http/src/audit.rs`). A change is logged on arrival. Its handler is a task, which is ended by a hang-up only until it has submitted the
change. So the second line has the true outcome, or says `abandoned` if nothing was submitted. Refusals are logged with the client's address.
Those that no user's rate limits, such as a 401, get 20 lines a second at most.

**Tests.** `tests/http_api/test_audit_log.py`.

**Cost.** Two lines for each change. A submitted change is no longer withdrawn when its client hangs up.

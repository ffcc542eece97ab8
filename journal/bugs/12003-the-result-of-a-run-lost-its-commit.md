# 12003. The Dataset that `run` returned lost its commit

Status: current

Area: the client

**How it showed.** An outside test of the client ran to 10 and then to 300. The first result raised `ExpiredError` within a second.

**Cause.** It took no lease until its first read.

**Fix.** A result that is still held is pinned after 0.1 s, or before the process's next run of that simulation. That costs the two entries of the log that `read` costs. Most callers drop the result, and pay only for a timer. A lease in every call would also keep the next step from writing over that state.

**The cost.** On a busy machine, a run of one tiny iteration took a median of 19 to 23 ms against 19 to 21 if its result was dropped, and 20 to 27 against 17 to 21 if it was held, in three turns each.

**Test.** `test_the_dataset_that_run_returns_keeps_its_commit` and the two tests after it.

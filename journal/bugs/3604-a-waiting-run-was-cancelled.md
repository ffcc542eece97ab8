# 3604. A run that waited for room was cancelled when its owner freed some

Status: current

Area: copies and disks

**Who found it.** An outside recording of clients' requests, on real nodes.

**How it showed.** A user's limit fell and her run waited. She removed a tag, and the run was cancelled with no reason given (P31, P58).

**Cause.** A run waited while its owner was over the limit, and was cancelled if she was within it and its next records were not.

**Fix.** From format 10 it waits in both cases, and the status says why.

**Tests.** `a_waiting_run_outlasts_a_limit_that_leaves_too_little_for_its_next_records`. `the_records_of_a_run_never_pass_the_quota` now cancels its run itself, and two tests of `test_quotas.py` check the same bounds until the run waits.

# 925. A run's records took a user with a full quota past it

Status: current

Area: security and limits

**How it showed.** A user whose `disk_bytes` were all taken ran 150 iterations, and ended 6% over the limit.

**Cause.** The record of a commit was charged when it was sealed, which cannot be refused. [739](739-room-for-a-runs-records.md) only stopped the run earlier.

**Fix.** A record is charged before its commit is made, at the most that it can take. `run` reserves the records of the next 32 commits, and of all that will be
retained, or is refused. After each entry, a run that has fewer than 16 left reserves again, or is cancelled. A commit then lowers the charge to its record's true size, and sealing leaves it as it is.
Batches and tags leave room for the run that is due, and for the run that makes the batches expire, up to a 16th of the limit. So a user who sends
batches until one is refused can still run to free them.

A limit also falls when machines are lost, and that must stop no run. A user who is already over the limit keeps the rule of [730](730-what-quotas-left-out.md):
runs go on until the user's records take a 32nd of it.

**Tests.** `the_records_of_a_run_never_pass_the_quota`, `batches_leave_room_for_the_run_that_makes_them_expire`, `test_the_records_of_a_run_cannot_take_a_user_past_the_limit`.
`test_batch_ids_and_expired_commits_cannot_take_a_user_past_the_limit` allowed 110% on each node, and now allows 100%.
Two tests of the ledger sealed records of commits that were never made. They are replaced by tests that make each commit.

**Cost.** Two numbers for each simulation in the ledger. A run is charged about 5 kB, and 2 kB for each statistic. A user at the very limit cannot start a run.

**What remains.** The planner may divide a grid into more blocks, and each adds pages to the charge. No command of the user does that, so nothing can be refused. It counts like a limit that has fallen.
Both are known issues ([936](936-two-gaps-of-the-disk-quota.md)).

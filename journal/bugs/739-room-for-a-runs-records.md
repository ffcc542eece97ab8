# 739. A long run took its owner 2% past the disk quota

Status: replaced by 925

Area: security and limits

**How it showed.** After [730](730-what-quotas-left-out.md), a stream of batches beside an endless run ended at 102% of `disk_bytes`.

**Cause.** Batches could fill the quota to the last byte. The records of expired commits came on top, and stopped the run only once they had a 32nd of the quota.

**Fix.** Whatever adds to a user's disk must leave room for the records of the commits that the user's runs are yet to make, up to a 16th of the limit.
A run is cancelled, or refused, while a 32nd is still free.

**Tests.** `an_endless_run_stops_before_its_expired_commits_pass_the_quota`. `test_batch_ids_and_expired_commits_cannot_take_a_user_past_the_limit`
allowed 125% on each node, and now allows 110%, since the largest seal is a tenth of its small limit.

**Cost.** Beside a long run, a user's batches and tags are refused up to a 16th earlier.

**What remains.** A user can still pass the limit by one seal, if that is over a 32nd of it. A user who fills the quota first and then starts a long run can pass it by a 32nd.
Refusing that run would also refuse the runs that free batches after a limit has fallen.

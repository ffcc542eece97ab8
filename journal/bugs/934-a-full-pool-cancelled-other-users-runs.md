# 934. A user who filled the pool cancelled other users' runs

Status: current

Area: security and limits

**How it showed.** In an attack on [925](925-records-are-reserved-before-their-commits.md), one user made empty simulations until the shared limit refused the smallest.
Another user's run, far within her own limit, was cancelled within 1,000 iterations. Before 925 it would have gone on.

**Cause.** 925 reserves records in the pool as a run goes on, but requests left room for them only in their own user's limit.

**Fix.** A request also leaves room in the pool for the records of all ordinary runs that are due, up to a 64th of the usable disk.

**Test.** `test_a_user_who_fills_the_pool_does_not_stop_anothers_run`.

**Cost.** Beside a run with no end, the pool refuses other requests about 2% earlier. Runs still stop once their records have taken that room.

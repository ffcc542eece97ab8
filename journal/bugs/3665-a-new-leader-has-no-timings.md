# 3665. A new leader has no timings

Status: open

- **Found by.** An outside test of the dashboard.
- **How it showed.** After a change of leader, a cancel or a `set_aside`, the dashboard has no times for earlier iterations or blocks.
- **Cause.** Only the leader's scheduler has them, and the ledger has no clock.
- **Fix.** None yet: it needs times in the ledger. The page now says that times are missing.
- **Test.** `test_the_times_of_a_cycle_outlast_its_leader`.

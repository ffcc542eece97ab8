# 12001. A sweep resumed on another case's fork

Status: current

Area: the client

**How it showed.** An outside test of the client killed a sweep that forked and deleted one name for each case. Started again, its first case got the second's result.

**Cause.** The two forks had the same name, commit and model, so the second passed for the first.

**Fix.** A client that makes a second fork of one name and commit tags it, and `fork` refuses a fork with that tag. So the refusal comes before any input. To refuse a run that passes batches which the handle has not sent would come after the input, and would stop forks that others feed. A sweep of `cluster.simulation` is not covered, since a tag would keep its initial state for good.

**Test.** `test_a_sweep_that_reuses_a_forks_name_keeps_its_cases_apart`.

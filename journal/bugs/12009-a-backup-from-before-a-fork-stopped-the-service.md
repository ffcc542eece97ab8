# 12009. A backup from before a fork stopped the service

Status: current

Area: the cycling service

**How it showed.** An outside test of the fixes went back to a backup from before a fork that the service had followed. No cycle ran under either name.

**Cause.** A simulation that a fork had replaced was always refused.

**Fix.** It is accepted if its successor is gone, and it has no commit that differs from a published analysis. Under the fork's name, the log says which name to give.

**Test.** `test_the_service_goes_back_to_a_simulation_whose_fork_is_gone` and the next test.

# 11609. `wait` hung past a rule

Status: current

Area: the client

**How it showed.** An outside test of a lab's routine found it. `wait(2000)` polled an idle simulation for ever once its rule was met.

**Cause.** It could not tell an iteration that nobody had asked for yet from one that a rule had taken back.

**Fix.** It raises if the run has stopped by a rule, and its handle asked for that iteration or it has seen the run heading there.

**Test.** `test_a_wait_ends_if_a_rule_stops_the_run_first`.

# 4720. After a `cancel`, up to six cycles of `observe` and `run(stop=)` return commits that lack their batch

Status: current

Area: the client

**Who found it.** An outside test of the core.

**Harm:** wrong answer. Plain use, no fault.
**Promise:** P100 ("the same on any cluster, and the next batch joins the iteration after it"); models.md:464.

**How it showed.** A long run of a converged state is cancelled at commit 58, with iterations up to 64 started. The user then does cycles of `observe` and `run(stop=rule)`.
They return 59, 60, 61, 62, 63 and 64, as converged analyses, with no warning. None has any of the scans: all six were given iteration 65, and enter together. Repeating the call gives the same commit.
Without the cancel each cycle has its scan. That the *first* batch joins after the started iterations is documented; that the rule stops before it, and that later batches do not join the iteration after the stop, is not.

**Cause.** crates/ledger/src/simulations/statistics.rs: `has_new_input` (line 89) sees input that waits as far ahead as `started + 1`, but `run_with_stop` then begins the search at `newest + 1`, and `apply_stop_rule`
(line 68) ends the run at a commit below `started`. `has_only_rules_input` then makes the repeat a no-op, although an unbooked batch has never been computed.

**Fix.** A rule counts only from the iteration in which the last waiting input enters. The simulator's check of stops begins there too.

**Test.** `test_a_rule_after_a_cancel_ends_no_run_before_its_batch_has_entered`.

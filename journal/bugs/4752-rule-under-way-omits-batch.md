# 4752. Variant of 4720: a batch that is sent during a run with the same rule never enters, however often `run(stop=)` is called

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** P22; CHANGELOG: "A rule never ends a run before its waiting input has entered"

**How it showed:** `run(100, stop=rule, wait=False)`; during iteration 1, `observe` (acknowledged for 2); `run(100, stop=rule)` gives commit 1 without the batch, and so does its repeat. 6e6e6bac does the same. In 1fa55793 the repeat takes the batch in, so that half is a Regression since the release.

**Cause:** crates/ledger/src/simulations/statistics.rs:132. With the same rule under way, `stop_from` is kept although `next_sequence` has moved. `batches_before_rule` is then set, which makes repeats no-ops. Keep `stop_from` only if `has_only_rules_input()`.

**Control:** the first run is waited for.

**Fix.** A rule that is asked for again after new input counts from that input.

**Test.** `a_rule_that_is_asked_for_again_during_its_run_takes_in_a_new_batch`.

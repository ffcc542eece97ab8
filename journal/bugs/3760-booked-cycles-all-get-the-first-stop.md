# 3760. With batches booked in advance, every cycle gets the first cycle's stop

Status: current

Area: the client

- **Who found it:** An outside check of a fix.
**Class.** wrong answer

**Promise.** P100, P101

**What a user sees.** Three batches are booked at 1, 21 and 41. Each cycle does `run(at)` and then `run(at + 19, stop=rule)`. On the script's FIRST run all three return commit 8, although batches have entered since and the newest commit does not meet the rule. The new words of models.md ("until new input is sent") allow it, but a script that was right is now silently wrong.

**Cause.** Fix 3012. crates/ledger/src/simulations/statistics.rs:71 and :131: `has_only_rules_input` keeps `met_rule` even after a plain run has taken in a booking.

**Does 1fa55793 have it?** No: it gives 8, 28, 48.
- **Fix:** A met rule is forgotten once any batch has entered, as it was before 3012.
- **Test:** `tests/cluster/test_scripts_again.py`.

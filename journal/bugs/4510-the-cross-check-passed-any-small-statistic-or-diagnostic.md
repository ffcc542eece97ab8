# 4510. The cross-check passed any small statistic or diagnostic

Status: current

**Who found it.** An outside reading of the cross-check.

**How it showed.** A quantity of 1e-8 with the wrong sign passed.

**Cause.** Both had fixed absolute tolerances, of 1e-6 and 2**-24.

**Fix.** Those are only upper limits. The tolerance is what products of the trial's own inputs can leave when they cancel.

**Test.** `test_a_small_statistic_or_diagnostic_is_compared_too`.

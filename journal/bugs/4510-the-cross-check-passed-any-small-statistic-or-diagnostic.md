# 4510. The cross-check passed any small statistic or diagnostic

Status: open

Area: the compiler

**Who found it.** An outside reading of the cross-check.

**How it showed.** A quantity of 1e-8 with the wrong sign passed.

**Cause.** Both had fixed absolute tolerances, of 1e-6 and 2**-24.

**What failed.** A tolerance from the trial's own cells and rows refused sound models, whose terms cancel after a large constant (4753). It was undone. So was a tolerance from other last bits of cells and rows, which refused 7 of 16 sound formulas (5751). A fix needs the size of every intermediate term.

**Test.** `test_a_small_statistic_is_compared_too`, among the known issues.

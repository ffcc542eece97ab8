# 3011. A statistic that overflowed became the largest float

Status: current

Area: the compiler

**Who found it.** An outside test of the models.

**How it showed.** 100 cells of 1e307 had the sum 1.797e308, and the next iteration computed with that.

**Cause.** No block sees the whole sum, so it was clamped where it was read.

**Fix.** The ledger fails the iteration instead of committing it. The reference and plain Python fail at the same place.

**Test.** `test_a_statistic_that_overflows_fails_its_iteration_everywhere`.

**Cost.** Each exact statistic is rounded once more for each commit.

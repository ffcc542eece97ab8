# 4510. The cross-check passed any small statistic or diagnostic

Status: current

**Who found it.** An outside reading of the cross-check.

**How it showed.** A quantity of 1e-8 with the wrong sign passed.

**Cause.** Both had fixed absolute tolerances, of 1e-6 and 2**-24.

**What failed.** A tolerance from the trial's own cells and rows refused sound models, whose terms cancel after a large constant (4753). It was undone. Repeating the trial with other last bits, as for cells, would need the rows' bits changed too.

**Fix.** A difference within those tolerances must also be within 1,024 times what other last bits of the cells and rows change. A value that no float of the input moves keeps the absolute tolerance, since nothing tells the size of its terms.

**Test.** `test_a_small_statistic_or_diagnostic_is_compared_too`. `test_what_is_left_of_large_terms_in_a_statistic_is_no_difference` has the case of 4753.

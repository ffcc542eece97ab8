# 3516. Accurate observations had the stock filter refused as miscompiled

Area: files and the filter

**Found by.** An outside test of the ensemble filter.

**How it showed.** With errors of a thousandth of the spread, the compiled filter and Python differed in the ninth
digit, and nothing ran.

**Cause.** The tolerance allowed nothing for the condition of `solve_root`.

**Fix.** A difference of up to 0.1% of a field passes if changing the state's last bits moves Python's own result about
as far.

**Test.** `test_accurate_observations_pass_the_cross_check`.

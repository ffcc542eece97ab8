# 11223. Feet within a CSV header were taken for metres

Status: fixed

Area: files and the filter

**Found by** an outside test of the fixes.

**How it showed.** 3,000 under `alt (ft MSL)` or `alt_ft_msl` was placed at 3,000 m.

**Cause.** Units counted only if they ended the header or filled its brackets.

**Fix.** Units count among other words in brackets, and a length counts anywhere in a height's header.

**Test.** `test_feet_count_wherever_a_heights_header_has_them` in `tests/client/test_csv.py`.

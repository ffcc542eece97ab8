# 3765. A write of member files that is repeated after the upgrade changes the winds again

Status: current

Area: files and the filter

- **Who found it:** An outside check of a fix.
**Class.** wrong answer

**Promise.** P146, P175

**What a user sees.** 1fa55793 writes an analysis with an increment of 4 m/s. The same `files.write(state)` under this release silently moves U by a further 0.5 m/s.

**Cause.** Fix 3503. python/stratus/member_files/wrf.py:104 knows only `U_ANALYSIS`, and nothing reads the attribute `stratus_analysis` with which 1fa55793 marked a write (its writing.py:121).

**Does 1fa55793 have it?** No: its own repeat changes nothing.
- **Fix:** The earlier mark is recognised, and replaced by the record of the analysis.
- **Test:** `test_an_analysis_that_an_earlier_release_marked_is_not_added_again`.

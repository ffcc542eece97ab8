# 6720. `observations.write` silently drops a column `Height`, and a boolean `QC`

Status: current

Area: files and the filter

**Who found it.** An outside test of the client.
Harm: wrong answer. Promise: P147. Regression since 1fa55793: no.
**How it showed.** A table with `Height` = 1500 and `QC` = True is written as a DART sequence. The file has no vertical position (`which_vert` -2), and the flagged row has qc 0. In lower case both are kept. Nothing warns.
**Cause.** python/stratus/observations/tables.py `with_usual_columns`. The fix of 5752 stopped matching `height` in another letter case, and neither converts nor refuses it. `select_dtypes("number")` leaves out booleans.

**Fix.** Booleans are flags too. If the only vertical position is in another letter case, the table is refused with the name and the units to give it.

**Test.** `test_no_flag_or_height_is_dropped_for_its_letter_case`.

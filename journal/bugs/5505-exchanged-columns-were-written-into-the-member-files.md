# 5505. Exchanged columns were written into the member files

Status: current

Area: files and the filter

**Who found it.** A check of an earlier fix.

**How it showed.** `files.write` took a state whose inner columns had been reordered.

**Cause.** The state's grid was made from its first coordinate and its stated spacing.

**Fix.** Every step of y and x must go the grid's way.

**Test.** `test_a_state_whose_columns_were_exchanged_is_not_written`.

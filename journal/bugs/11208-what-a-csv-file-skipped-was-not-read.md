# 11208. What was skipped in a CSV file was not read

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** A sorted file was acknowledged with 0 rows of 50. 3,000 ft was placed at 3,000 m, and noon in Chicago at noon in UTC. 9999.9 was a temperature, and so was -9999 once `M` was stated.

**Cause.** Titles and rows of units were skipped unread. Only negative codes were known, and stating any code ended the search.

**Fix.** A line of numbers as wide as the header has the file refused. Units in the header or in a skipped row become the column's labels. A title that names other units or a zone has it refused, and `timezone=` answers the second. The search for codes includes nines, and ends only for an empty list or `NA`, which the old message advised for that. The service reads a file that has counted without these doubts about codes and zones.

**Test.** `test_rows_above_the_header_are_not_taken_for_a_title`, and those after it in `tests/client/test_csv.py`.

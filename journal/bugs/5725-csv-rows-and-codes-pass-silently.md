# 5725. CSV: the rows above a second header vanish, and -999 beside -999.9 is taken for data

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer, with no warning. Promise: P133.
- 1. Two short files joined by `cat`, or a logger that restarts, where the later header (within 200 lines) names one more usable column, such as `qc`. The first header and all its rows
  count as a title: 1 row of 3 is acknowledged. This follows formats.md's letter only if optional columns count as "needed". With equal headers the file is refused. A commented header at the end gives 0 rows.
  Cause: python/stratus/client/csv_layout.py `_find_header` takes the best candidate, without looking for a complete earlier header that has data below it.
- 2. A column with both -999 and -999.9 (or -9999 and -9999.9) is assimilated as it is. formats.md promises a refusal.
  Cause: csv_files.py:71: each code counts as an ordinary value near the other.

**Fix.** A record above the header that names most of its columns, and has measured numbers below it, is refused. No usual code counts as a value near another.

**Test.** Two cases of `test_a_refusal_names_the_line_and_the_cause`.

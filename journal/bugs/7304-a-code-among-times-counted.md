# 7304. A missing code among a CSV file's times counted, and an empty line was taken for the row of units

Status: fixed

Area: files and the filter

**How it showed.** With `missing=[-999]`, -999.0 minutes became -59,940 s. A file with doubled line ends was refused.

**Cause.** Codes were compared after the conversion to seconds. `skip_after_header` counted empty lines.

**Fix.** Codes are compared with the cell's own number, to the field's precision. Empty lines are not counted, and a row of numbers that only this would skip is refused. 126 generated variants of two files showed no silent misreading. They did show advice to call `1,234.5` and `−0.75` missing: the first now gets the advice on thousands, and the second is read.

**Test.** `tests/client/test_csv.py`.

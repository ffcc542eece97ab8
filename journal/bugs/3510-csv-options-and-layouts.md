# 3510. CSV options that matched nothing were passed over, and ordinary files refused

Status: current

Area: files and the filter

**Found by.** An outside test of the file readers.

**How it showed.** A stated column in other letters gave way to another column, and `-999,90` missed the code `-999,9`.
Aligned columns, a header cell of two lines and `.CSV.GZ` were refused. Two ditto marks hid a row. `time=20260501`
became August 1970.

**Cause.** Names and codes were compared as exact text, the header was sought in physical lines, and compression was
told by the name.

**Fix.** The header is sought among records, and an option must match. Codes are parsed as cells are. Compression is
told by content. Ambiguous digits in a partition are refused.

**Test.** `tests/client/test_csv.py`.

# 6305. A quantity that was added to a tree kept a code as a measurement (K18)

Status: current

Area: files and the filter

**Who found it.** A review of the known issues.

**How it showed.** A velocity was taken from xradar's tree of another file, and had lost its encoding. Its `nodata` was NaN, and its `undetect` was read as -32 m/s.

**Cause.** One NaN was taken to show that all gaps were marked.

**Fix.** Such a quantity has the check of ODIM's lost codes ([3508](3508-lost-codes-and-cut-volumes.md)).

**Test.** `test_a_computed_moment_of_another_file_is_refused_while_it_shows_a_code`.

**Cost.** An added velocity that is one constant in most gates without an echo is refused, even if that was meant.

# 6301. IODA's radians were degrees, and its bare times were dates of 1970

Status: current

Area: files and the filter

**Who found it.** An outside test of the file readers.

**How it showed.** A latitude of 0.61 radians was 0.61 degrees. A `time` of 2 hours was a number, which `write` took for 2 s after 1970.

**Cause.** Only heights and pressures went by their units, and a time was decoded only if it had `since`.

**Fix.** Places, beams and the Nyquist velocity are converted, if their units are of the right kind. Other spellings are not refused, since converters write them freely.
A bare `time` counts from the file's `date_time`, as in the first layout. With no such attribute, the column is `time_offset`.

**Test.** `test_iodas_angles_are_read_in_degrees` and `test_a_bare_time_of_ioda_counts_from_the_files_date_or_is_no_date`. The files are the tests' own.

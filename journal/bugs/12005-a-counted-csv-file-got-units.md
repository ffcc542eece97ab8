# 12005. After a restore, a CSV file that had counted got other units

Status: current

Area: the cycling service

**How it showed.** An outside test of the fixes found it by reading the code. The service converted or refused a file that 0.3.0 had taken, if its title gave units. The bug was never released.

**Cause.** The journal did not say whether a file had been read with its labels.

**Fix.** It now records that among the file's options. A file with no such record is read again with none.

**Test.** `test_a_csv_file_that_counted_without_its_units_is_read_again_without_them` and the next test.

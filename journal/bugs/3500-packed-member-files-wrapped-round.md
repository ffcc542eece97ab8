# 3500. An analysis wrapped round in packed member files

Status: current

Area: files and the filter

**Found by.** An outside test of the file readers.

**How it showed.** T was 163 K off in a public WRF file of 16 bits, and the files had been replaced.

**Cause.** netCDF4 casts what does not fit, and nothing read the draft back.

**Fix.** Each variable is read back and compared with what was meant, within its own precision. Otherwise the call is
refused with no file changed. Values that the analysis did not change keep their stored bits. Packing again with a wider
range was rejected, since it changes every value.

**Test.** `test_an_analysis_that_a_variable_cannot_hold_changes_no_file`.

**Cost.** Two more reads of each variable that changes.

# 12011. CSV times were taken as UTC under some spellings of a zone

Status: current

Area: files and the filter

**How it showed.** The check of the fixes left it on the list of open bugs. Times under the headers `time_cst` and `time (HKT)` were taken as UTC.

**Cause.** Short names counted only in capitals, and few were known.

**Fix.** A time column's own cells may name a zone in any case, or by a bare offset, and more names are known. No list of them is complete.

**Test.** `test_a_header_that_names_a_time_zone_needs_it_stated`.

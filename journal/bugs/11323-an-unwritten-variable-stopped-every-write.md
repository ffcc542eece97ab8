# 11323. An unwritten variable stopped every write of member files

Status: current

Area: files and the filter

**How it showed.** An outside test of the fixes found it. The bug was never released. NetCDF-4 members with a variable that was neither filled nor written were refused at each write, as if the disk were full.

**Cause.** The check of a draft compared the values of untouched variables. For cells with no storage, HDF5 leaves the reader's buffer as it was, so stale memory was compared.

**Fix.** An untouched NetCDF-4 variable with no fill value must still have its shape and attributes and be readable, but its values may differ. So silent damage to just those values is not noticed. HDF5 does not move them, unlike the classic formats, where every value is still compared. To compare only the stored chunks would need h5py, which member files do not depend on. To excuse a difference when two reads differ would depend on the heap.

**Test.** `test_a_variable_that_was_never_written_or_filled_is_no_damage`.

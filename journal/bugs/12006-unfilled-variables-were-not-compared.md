# 12006. Damage to an unfilled variable of a member file was not noticed

Status: current

Area: files and the filter

**How it showed.** The author of the fix of bug 11323 listed it as that fix's cost. The bug was never released.

**Cause.** Any difference was excused in a NetCDF-4 variable with no fill value, since its unwritten cells read as stale memory.

**Fix.** If such a variable differs, h5py compares what is stored of it. The extra `netcdf` now has h5py, which is imported only then.

**Test.** `test_damage_to_a_variable_with_no_fill_value_changes_no_file`.

# 4504. An export with NetCDF's default fill value was refused

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** A state of `f4` with 9.97e36 was taken from an array, but its export could start no simulation.

**Cause.** Labelled floats with no `_FillValue` get NetCDF's default.

**Fix.** The floats of a commit and of an export have none but NaN.

**Test.** `test_a_commit_may_hold_the_default_fill_value_of_netcdf`.

# 4732. A classic NetCDF file that is cut short starts a simulation with zeros, if its variables are given in a dict

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

**Harm:** wrong answer (narrow)

**Promise:** P69; CHANGELOG: "Classic NetCDF that is cut short is refused"

**How it showed:** `initial=ds.rename(T2='t')` is refused as cut short. `initial={'t': ds.T2}`, the other usual way to rename, is loaded with wrong cells and no error.

**Cause:** python/stratus/netcdf.py, `require_whole_source`, checks only a Dataset, although each DataArray has `encoding['source']` too.

**Control:** the Dataset is renamed, and is refused.

**Fix.** The source of each field is checked, and not only a Dataset's.

**Test.** `test_a_variable_of_a_classic_file_that_is_cut_short_is_refused`.

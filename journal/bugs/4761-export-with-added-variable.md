# 4761. Regression (e30b83ab), perhaps meant: an intact array is refused once a variable or attribute was added to its export

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** other (refused; the message names a way round)

**Promise:** reference.md at the release checked only whole Datasets

**How it showed:** `to_zarr(export, mode='a')` adds a derived variable. Then `{'t': xr.open_zarr(export).t}` is "incomplete or damaged ... zarr.json has changed". 6e6e6bac and 1fa55793 take it. The changelog's list of what to change does not have this.

**Cause:** python/stratus/client/opened_exports.py checks all of the manifest, with the root's zarr.json, for any lazy array.

**Control:** nothing is added.

**Fix.** A lone array has only its own chunks checked.

**Test.** `test_an_array_is_taken_from_an_export_that_has_gained_a_variable`.

**Cost.** The fields of a lazy Dataset from a folder are checked twice.

# 11205. Labels of columns were read for one purpose and dropped for the next

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** 20 `C` reached a state in K as 20. `hours since 2026-05-01` became 6 seconds after 1970. Row numbers named `z` put a sounding of 500 hPa at 1000. An IODA error in hPa gave a variance 10,000 times too small.

**Cause.** Units were compared only for xarray, and only if UDUNITS could convert them. Nothing decoded a time that xarray had not. `z` was compared only with a `height` beside degrees. IODA's units were read only from `ObsValue`.

**Fix.** One function reads the labels of xarray, netCDF4, h5py, Zarr and Arrow, and all checks use it. Units must equal the field's. xarray decodes times. `z` must agree with a `level` or a `height`. A Parquet file with labels is read by the client, since a node ignores them. IODA's errors and predictions are converted, or refused.

**Test.** `tests/client/test_table_labels.py`, and `test_errors_and_predictions_get_the_units_of_their_values`.

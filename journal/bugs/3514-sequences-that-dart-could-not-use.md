# 3514. Written sequences lost pressures and beams, or stopped DART

Status: current

Area: files and the filter

**Found by.** An outside test of the file readers.

**How it showed.** Reflectivities had a `platform` block, level beams had none, and soundings came back on heights.
`U_WIND_10M` had no direction.

**Cause.** The writer guessed from the columns.

**Fix.** The kind decides the block, and `read` always gives `which_vert`. Rows whose binary metadata was not read are
refused by `write`. DART was not run.

**Test.** `tests/client/test_observation_files.py`.

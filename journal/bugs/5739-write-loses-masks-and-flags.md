# 5739. `observations.write` writes masked members as data, and rejected rows as good

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer, in the file. Promises: P147, P127.
- How: 1. `hx` as a masked array, as netCDF4 gives it: the fill value is written as a prediction. 2. A column `QC`, which `observe` and `departures` take for `qc`: the sequence gets the flag 0,
  so DART would assimilate the rejected rows. `East` and `North` are lost likewise. 3. Seen once: a further `f8` column in seconds since 1970 is rounded to `f4` in IODA, by a minute.
- Cause: python/stratus/observations/tables.py `_plain` ends with `np.asarray(bare)`; `write` matches names exactly, unlike client/kinds.py; ioda.py `write` makes all floats `f4`.

**Fix.** Masks become missing values, names are matched as a batch's are, and a further column keeps 64 bits if 32 would lose whole units.

**Test.** `test_masks_and_capitals_mean_what_they_do_in_a_batch`, and a case of `test_a_written_file_has_what_the_columns_mean`.

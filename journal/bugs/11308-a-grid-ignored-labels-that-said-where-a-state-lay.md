# 11308. A grid ignored labels that said where a state lay

Status: current

Area: files and the filter

**How it showed.** An outside test of files found it. A field of 500 hPa alone replaced all levels. Levels with `pressure(nlev)` beside them were loaded upside down. A GRIB field with no grid mapping took an assignment from another continent. A grid mapping with the Earth's axes in km raised a bare `ProjError` at each `observe`.

**Cause.** Scalar coordinates were never read, labels beside a dimension counted only if they were altitudes, and degrees were dropped if there was no projection.

**Fix.** See [11310](../11310-one-function-places-an-array.md). Axes of the Earth from 6,300 to 6,400 are kilometres, and any other projection that PROJ cannot use gives an `InvalidError`.

**Test.** `tests/placing/test_grids.py`, `test_a_label_is_obeyed_or_refused`.

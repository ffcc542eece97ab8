# 3513. IODA lost heights and values, and mirrored beams

Status: current

Area: files and the filter

**Found by.** Outside tests of the readers and of their assumptions.

**How it showed.** Profiles had no heights, stations above 1,000 m vanished, and NOAA's westerly wind was southerly.

**Cause.** Metadata by level was dropped, the library applied `valid_range`, and GSI counts azimuths from the east.

**Fix.** Metadata is read by level, and only fill values are missing. Beams are compared with the radar's place. Derived
values, `QualityMarker`, an observed pressure and the Earth's curvature are used. JEDI was not run.

**Test.** `tests/client/test_observation_files.py`.

# 7303. Icechunk, GOES images, and `lat` and `lon` outside CSV were refused

Status: fixed

Area: files and the filter

**How it showed.** A bare error of Icechunk's; "`y` is in rad"; "no column `x`".

**Cause.** The probe for an export's manifest caught only two kinds of error. Only lengths were taken as projected coordinates. Only the CSV reader knew the short names.

**Fix.** A store that raises for the manifest has none. Angles are multiplied by the satellite's height, and the middle of a field is compared too, since a full disk has no corner on the Earth. Every table takes the short names.

**Test.** `tests/client/test_georeferencing.py`, `test_grid_labels.py`.

# 3516. Grids and batches lost or ignored their labels

**Found by.** An outside test of the clients.

**How it showed.** After an export, levels in km became metres, and even levels were forgotten. Axes lost their units. A
field with auxiliary altitudes was upside down, a global grid had a gap, and `time` became z. A height above ground was
taken as above sea level, and an elevation `z` put rows off a flat grid. `assign` overwrote the heights over terrain.

**Cause.** Each label was read on one path only, and a grid with no projection could not hold units.

**Fix.** A commit's z is taken as it was written, and `Grid` keeps units. Auxiliary coordinates place an axis. Batches
get the checks of fields, and `height` is compared with the grid's.

**Test.** `tests/client/test_grid_labels.py`.

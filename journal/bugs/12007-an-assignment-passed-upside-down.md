# 12007. An assignment passed upside down on numbered levels

Status: current

Area: files and the filter

**How it showed.** An outside test of the fixes began a simulation on model levels with each cell's pressure, and assigned the same Dataset reversed. It was stored upside down, with no error.

**Cause.** The grid did not keep which way was up, so the labels had nothing to be compared with. One missing value in a column also hid its direction.

**Fix.** A new simulation keeps that direction in an attribute, beside its first state's places. An assignment is then turned, or refused if the simulation has no coordinates at all. Missing values are passed over.

**Test.** `test_a_grid_of_numbered_levels_remembers_which_way_is_up`.

# 11304. Levels on a mesh were not placed by their labels

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. Over terrain, a Dataset with falling heights or with pressures was assigned upside down. A state that was sorted by height was written upside down. A field of the surface was written from the top level once `height` had been left out. ICON's level 3 became level 4.

**Cause.** Meshes had their own checks of levels, which covered only numbered ones. The ground was guessed from the name of the cells' dimension, and the files' numbers were replaced by a count from 0.

**Fix.** Meshes use the grids' code ([11310](../11310-one-function-places-an-array.md)). A mesh keeps its files' numbers and which way is up, and each state has that on its z. If nothing says where the ground is, a field of the surface is not written.

**Test.** `test_a_label_is_obeyed_or_refused`, `test_levels_keep_the_files_numbers_and_icons_ground_is_its_last`, `test_a_surface_is_written_from_the_ground_or_not_at_all`, `test_a_state_whose_levels_or_members_were_sorted_is_not_written`.

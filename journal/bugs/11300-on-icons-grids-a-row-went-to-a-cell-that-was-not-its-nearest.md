# 11300. On ICON's grids, a row went to a cell that was not its nearest

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. With `obs.nearest` or `reach=0`, 14 to 15% of the rows went to another cell than the nearest, up to 1.9 times as far away. A map's pixels had the same error. Over rough terrain, 6% of the rows also went to another level than the nearest.

**Cause.** A row was kept in the slot of the nearest corner of its Delaunay triangle. ICON's centres form hexagons, whose triangles are obtuse, so the nearest centre is often no corner. The row's level was the mean of its levels in three columns.

**Fix.** A row is kept in the slot of its nearest centre, at its level in that column, and has offsets to all three corners. That is 8 bytes more. The reaches also cover each centre that can be nearest to a place in a triangle without being its corner (`intruders`).
A search within the trigger would have needed no new column, but would have scanned some 80 slots for each row, and given `reach=0` a halo.
To make a mesh of 490,000 cells and a model on it takes 1.6 s, against 1.4. On six real meshes of ICON, MPAS and FESOM, each of 100,000 rows went to the cell that SciPy finds.
A simulation of 0.3.0 has stored rows and a compiled model of the old form. Its metadata lacks the mark `rows`, so it and its forks keep that form, and its script still resumes it.

**Test.** `test_a_row_goes_to_its_nearest_cell_and_is_interpolated_in_its_triangle`, `test_a_pixel_of_a_map_has_its_nearest_cell`, `test_the_scripts_that_made_a_mesh_and_a_fork_with_other_fields_run_again`.

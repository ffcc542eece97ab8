# 11313. On a mesh, a row that reached no cell counted as assimilated

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. With a radius of over 16 cells over terrain, 50 rows that changed nothing had code 0 and were in the statistics.

**Cause.** With so wide a radius the trigger read no cell, and took a lower bound for a distance.

**Fix.** With the same levels in all columns, the nearest cell decides. Over terrain it does too, unless the layers are so thick that a row between two may miss it. The trigger then reads the cells' own heights, which doubles the halo of such a filter.
The bound still decides for a radius of over 128 slots, for a row that is further than its radius below or above its own column, and on a grid. That is a known issue.

**Test.** `test_with_a_wide_radius_only_a_row_that_reaches_a_cell_is_assimilated`.

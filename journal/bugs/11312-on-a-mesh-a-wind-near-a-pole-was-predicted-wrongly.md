# 11312. On a mesh, a wind near a pole was predicted wrongly

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. An exact wind at 89.98 S had an O-B of 17 m/s, and moved an exact mean by 15 m/s.

**Cause.** The eastward and northward winds of three corners were interpolated as plain numbers, though each counts along its own east.

**Fix.** An `Operator` names its `wind`. Each corner's is turned along the arc to the row before it is weighed, which reads both components and the corner's place. The stored filters of 0.3.0 keep their form, so that their scripts resume them.
Each kind's operator is now bound to what it reads. Before, a filter on a mesh with a column operator and three other kinds did not compile.

**Test.** `test_a_wind_across_a_pole_is_predicted_along_the_rows_own_east_and_north`.

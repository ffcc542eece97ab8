# 3746. A dimension named `time` or `member` is taken for z if it has no coordinate

Status: current

Area: files and the filter

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, after a slip in plain use
- **Promise:** P69 and P142
- **What a user sees:** A Dataset `t(time, y, x)` with three times and no time coordinate starts a simulation of three levels. `assign(member=0)` takes `u(member, y, x)` with its members as levels, if the counts are equal. With a coordinate both are refused. Also, `assign(ensemble.sel(member="p2"), member=0)` puts p2 into the member `control`, against its label.
- **Cause:** `client/coordinates.py:208` places by position any dimension without a coordinate, though `_renamed` and `members._MEMBER_NAME` know these names. `Initial.assigned` does not compare a scalar label with `member`.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it gives the dimensions coordinates, and p2 its own position.
- **Fix:** A dimension that is named as times or members is never an axis. A scalar label is not compared with `member=`, since copying one member over another is how a failed one is replaced.
- **Test:** `tests/client/test_grid_labels.py`.

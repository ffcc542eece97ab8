# 3504. Files and filters of another place were taken

Status: current

Area: files and the filter

**Found by.** An outside test of the ensemble filter.

**How it showed.** Another domain's files started a simulation and were overwritten. A moved nest passed unless it was
member 0, and so did another spacing in an idealised run, and another time after xarray had cut it out. `fork` and a
Dataset took a filter for another grid. An export over terrain lost its heights.

**Cause.** Only `assign` compared a place, and only the first member's. Only `grid=` was compared with the model.

**Fix.** `MemberFiles.check` compares every file with the first and with the grid, for `initial`, `assign` and `write`.
`sources.completed` settles the grid, with its heights, and then checks the model.

**Test.** `tests/client/test_member_writing.py`, and
`test_a_commit_brings_its_heights_and_a_model_must_be_for_its_grid`.

**Cost.** Each file is opened once more.

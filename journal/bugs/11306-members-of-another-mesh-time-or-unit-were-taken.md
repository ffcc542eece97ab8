# 11306. Members of another mesh, time or unit were taken

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. After `cluster.open`, members with another `uuidOfHGrid` were assigned and overwritten. Members that `xarray.concat` had joined were not checked. Members from GRIB with different valid times were one ensemble. Reading the code showed three more: files with nothing to show their mesh passed, units were not compared, and a field with no members came from the first file whatever the others had.

**Cause.** Only the creating handle knew the marks. Centres and heights with a further dimension were ignored. The time was found by three names.

**Fix.** The simulation and each state keep the marks. Each joined member is checked. The valid time is found by its labels, and compared as an instant. Units are compared with the model's, the first member's and the state's. A field with no members must be equal in all files. Files that cannot be checked need `grid=`. So do WRF's members whose heights are over a level from the simulation's.

**Test.** `tests/placing/test_mesh_files.py`, `test_wrfs_members_must_have_about_the_simulations_heights`.

# 4715. A simulation that starts from an export over terrain loses its heights, if the grid has no projection

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer (another grid, with no error); then observations are refused

**Promise:** P70; CHANGELOG: "A commit over terrain brings its heights", "Heights over terrain cannot be overwritten"

**How it showed:** The grid has heights by column and no projection, as idealised WRF files (`MAP_PROJ=0`) give. A simulation from its export, by path or as any Dataset, has a flat grid and another digest. The stock `letkf` that was made for the terrain is accepted on that flat grid. A row with `y`, `x` and `height`, which the original takes, is refused. With a projection all is right. For the same reason an evenly spaced `depth` with no projection loses `positive: down`.

**Cause:** python/stratus/grid.py:113-114 drops `vertical` unless there is a projection or `levels`. That drops the heights' hash, so `Initial.grid_over_terrain` (client/initial.py) returns None.

**Control:** the grid has a projection.

**Fix.** A grid keeps the hash of its heights with no projection too.

**Test.** `test_every_dataset_of_a_state_starts_a_simulation_on_its_grid`.

# 4757. Regression (f35e4fe6): `files.write` refuses an untouched commit whose grid has falling levels, such as eta

Status: current

Area: files and the filter

**Who found it.** An outside check of a fix.

**Harm:** other (refused, with advice that would turn the files upside down)

**Promise:** an analysis is written into the files that it began from

**How it showed:** `cluster.simulation(..., files, grid=Grid(shape, levels=eta))`, with eta from 1 down to 0.1, then `files.write(sim.run(1))`: "not in the order of the files ... Sort them back". The same for `state.assign_coords(z=eta)`. 6e6e6bac and 1fa55793 write both correctly.

**Cause:** python/stratus/member_files/__init__.py, `_check_levels`, takes a z with no units for metres.

**Control:** the levels rise.

**Fix.** Levels are judged only if their spacing, units or direction say which way is up.

**Test.** `test_a_state_whose_levels_are_reversed_is_not_written`.

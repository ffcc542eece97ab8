# 11310. One function places an array

Status: current

**The problem.** Outside tests found about 25 ways to get a plausible, wrong field with no message. Initial states, member files in, member files out and a product's operands each had a path for grids and one for
meshes, and a fork's defaults and a product's second simulation had their own. Five files decided which way is up. A label that one path read, the next dropped.

**The rule.** `placing.domain.placed` takes a DataArray and a `Domain`. Only the horizontal part differs between grids and meshes. For levels:

| the array has | it is |
|---|---|
| a coordinate that measures what the domain's z does, on its dimension or beside it | compared by value, in either order |
| another coordinate on its dimension | refused, unless it is the one that the mesh's own files have |
| only other labels beside its dimension, such as pressures on levels of height, or each cell's altitude | turned so that the same end is up |
| a scalar pressure, altitude or level number, and no levels | refused, unless it stays a map |
| no label | taken by position |

Member files take the same function with an array of level numbers in place of their values, and are refused if it would turn them, since they are written back as they were read.

**What a domain keeps.** A mesh's metadata now has its marks, which way is up, and its files' level numbers. A state has them on its coordinates, which outlast arithmetic and a selection of fields; a Dataset's attributes do not.
A grid with no projection keeps the degrees of nine cells of its first state. Nodes give each simulation a hash of its coordinates and periodic axes, which a recipe names.
All of that is optional metadata, so no format changed, and a simulation of 0.3.0 is checked by what it has.

**Options that were not taken.**

- `cf_xarray` was not tried. The files that went wrong are the ones that depart from CF: ICON's level numbers have the standard name `height`, MPAS has no coordinate, and cfgrib's `time` is not the valid time.
- To store which way is up as CF's `positive` on z would have made every numbered mesh of 0.3.0 unequal to the same mesh read today, so its script could not have resumed it.
- To accept a nominal height on a mesh over terrain, if it lies within each level's range, would pass a field that was interpolated to fixed heights.
- To refuse every scalar vertical coordinate would refuse a 2 m temperature, which an ordinary field may hold on all its levels.
- A recipe could carry the coordinates themselves, but floats need not survive JSON twice with the same bits. The node's own hash avoids that. It is optional, since the dashboard's composites use no coordinate.
- To take the heights from each assignment needs the client to place rows by an assignment that is not yet committed, and the filter to be compiled without bounds of the heights. That is open. Members that are over a level away are refused.

**Wrong guesses.** The table of every entry against every mislabelling was expected to pass once the paths were joined. It showed two more bugs: a product took a dimension `level` with labels of height for one of members,
and a lazy array that had been reversed raised xarray's `IndexError`.

**Test.** `tests/placing/test_every_entry.py` has 7 entries, 6 domains and 18 labellings.

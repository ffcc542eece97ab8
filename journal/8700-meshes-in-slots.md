# A mesh's columns get slots in a regular grid

Storm-scale forecasting is moving to MPAS and ICON, and regridding their members changes the increments by 9 to 29%.
Nodes know only regular grids. So each column of a mesh gets a slot in one, near its neighbours, and the client turns a model for the mesh into
an ordinary one for the slots. Halos, plans, records, repair and the archive did not change. [The guide](../docs/meshes.md) has the interface.

## The map

Near columns need near slots, but near slots may hold distant columns. The centres are projected by equal area, with the far hemisphere folded
onto the near one. Each ring is shrunk to what its finest cells need. The box is then halved again and again, and a column crosses a cut only if
its side is full. Each radius's reach in slots is then found exactly, by a tree search, so a poor map is slow and never wrong.

| other maps | result |
|---|---|
| bisection by rank | 13 times the reach |
| an unfolded globe | 286 times the reach |
| rings alone, for an ellipse or two refinements | 54% and 81% of slots empty, so the plane is evened out above 40% |

| real mesh | columns | empty | reach in slots for 6.45 cells | for 71.6 cells |
|---|---|---|---|---|
| RRFS, regional | 225,636 | 14% | 10 | 78 |
| ICON R02B04, global | 20,480 | 30% | 17 | 149 |

Seven smaller public meshes left 28 to 49% empty, and a FESOM ocean 75%. A grid in degrees, given as a mesh, is refused for its polar slivers.

## Choices

| question | chosen | rejected |
|---|---|---|
| Where is the mesh kept? | in hidden state fields of 28 bytes a cell, so forks, restores and exports have it with no new code | metadata, which is limited to 1 MiB |
| Which triangles? | Delaunay's, from the centres alone | the files' own. ICON's members and RRFS's sample have none, and the answer would depend on the order of the cells |
| Which triangulator? | `delaunator`, with exact predicates | `spade`, whose features made most of the workspace build again |
| How does a model see the mesh? | through an `overlay` on `obs`, `state` and `cell`. It is plain Python, which both the compiler and the reference run | a second front end in the compiler, which the cross-check would not share |
| How does the filter find its cells? | `obs.candidates()`, from a table of up to 32 by 32 linear fits with their worst errors. The aggregate takes the true distance | reading each centre in the trigger, which doubles every halo |

## Real files

They are not in the project. `bench.meshes.Independent` is an LETKF in NumPy with SciPy's triangles. Rows were made up, between centres and levels.

| files | analysis | worst difference from `Independent` | largest increment |
|---|---|---|---|
| RRFS's mesh, `zgrid` and 3 members, from ShawnMurdzek-NOAA/direct_ceilometer_DA | 4 levels, 7,973 rows, 6,000 columns compared | 4.7e-10 | 5.7 |
| ICON's R02B04 grid, from UXARRAY/uxarray, with made-up terrain and 8 members | 6 levels, 2,790 rows, 3,000 columns compared | 3.4e-11 | 3.3 |
| ICON's output on 320 cells, from psyplot/psy-maps, 5 times as members | 4 pressure levels, 60 rows on centres | 5.1e-12 | 22 |

- The first two had the reference's bits on 4 nodes with one killed, and after a restore from the archive. UXarray 2026.10 opens their exports,
  and the global one's faces add up to 4π.
- **Ties.** The first comparison on R02B04 differed by 0.5. In 1,896 of its 40,956 triangles a fourth centre lies on the same circle, and SciPy
  took the other diagonal in 890. Both are Delaunay's. The 210 rows in such triangles are left out above. [A rule](10700-a-rule-for-centres-on-one-circle.md) has since settled them.
- In MeteoSwiss's 45 cells, from C2SM/iconarray, the winds fitted to `VN` are within 0.045 m/s of the model's own, which reach 21.7 m/s.
- No real MPAS file with winds on edges was at hand, so that layout is tested only on made-up files. Neither model was restarted from a written file.

## Cost

`python -m bench.meshes --nodes 4 --threads 6`, on 32 cores of an AMD EPYC. It has 4 levels, a radius of 18 km at 3 km, and one row for each column of a fifth
of the domain. Each figure is the median of 4 or 5 analyses in one run, after the first. The goal was 1.3 times a regular grid with as many cells.

| columns | members, fields | ready, s | processor, s: grid, mesh | ratio | clock, s: grid, mesh | ratio | nodes, GiB: grid, mesh |
|---|---|---|---|---|---|---|---|
| 225,225 | 20, 1 | 1.5 | 9.9, 12.4 | 1.25 | 1.2, 1.6 | 1.37 | 1.7, 2.7 |
| 225,225 | 40, 3 | 1.8 | 19.9, 23.0 | 1.15 | 1.9, 2.4 | 1.24 | 4.7, 6.7 |
| 2,255,809 | 20, 1 | 11.4 | 98, 132 | **1.34** | 6.1, 10.7 | **1.76** | 7.7, 11.4 |

Making the mesh took 155 and 635 MiB. The large mesh with 40 members of 3 fields needed more than that machine's 57 GB of disk, and was refused.

- **What costs more.** The table's worst error is about 1.5 spacings, so cells get about 1.5 times as many rows, and the extra ones weigh nothing.
  The trigger also scans 19 by 21 slots where a grid has 13 by 13. Why the large mesh keeps fewer cores busy was not found.
- Four times as many patches along each axis would give 1.41 times the rows in place of 1.54, for 16 times the table. Not done.
- Testing a candidate before taking its root, and keeping a row's place in the same vector as its other constants, both do less work. On a busy machine,
  their gains were within the noise.
- **Up to a radius of 16 cells, the trigger now reads the true centres,** and needs no table. That doubles the halo, and took 0.77 of the processor time on 98,000 columns: 4.8 and 4.7 s against 6.1 and 6.3, side by side on a busy Ice Lake.
- **The client located its rows on one core, in their given order,** which missed the cache. With neighbours in turn, 450,000 rows take 1.3 processor seconds in place of 2.3, on up to seven cores. The table above is from before both changes.
- **With both, 2,255,809 columns meet the goal,** in one run by the same method: 103 processor seconds for the grid and the mesh, and 6.7 and 7.5 s by the clock. The mesh was ready in 10.4 s, and the nodes held 6.0 and 11.2 GiB.

## The filter's limits

- **Wide radii.** Only emits go to 512 cells. Reads stay at 128, which sizes a table in each module's frame. A wide filter loops twice: once to
  learn whether the row reaches any cell, and once with no early exit, which a block can clip to its own cells.
- **1,000 members** overflowed a cell's 32 MiB with two new matrices for each set of fields, and `+=` copied one more. They now share two,
  with `np.matmul`'s `out` and an explicit sum. A larger arena would have cost every model.
- A filter that could be declared before compiles to the same module, so its simulations resume.

# 10700. A stated rule for centres that lie on one circle

Status: current

**Problem.** On ICON's R02B04 mesh, an analysis differed from an independent filter's by 0.5, unless 7% of the rows were left out ([8700](8700-meshes-in-slots.md)).
Four or five centres lie on one circle along the mesh's lines of symmetry. Any diagonal is then Delaunay's, and rounding chose one. Nobody else could reproduce that choice.
The tests' own ICON mesh had been shaken to avoid this.

**How near the ties are.** For each side, we took the height of the opposite centre over the triangle's plane, divided by the diagonal.
R02B04 has 1,908 values under 1e-12, and none between that and 1e-6. RRFS's float32 centres have none under 1e-7. So a tolerance separates ties from the rest.

| option | verdict |
|---|---|
| give the independent filter our triangles | It would no longer check them |
| the shorter diagonal | A tie by mirror symmetry is an isosceles trapezoid, whose diagonals are equal |
| the diagonal from the southernmost corner | Mirror images across a meridian have one latitude, so rounding decides again |
| natural neighbours, which have no ties | A row would need any number of corners |
| choose when a row is located | The reach is computed from the stored triangles, and would not cover the others |
| **all triangles of a circle meet at the corner with the least x + 2y + 4z** | Chosen. It depends on neither the cells' order nor their rounding |

The package flips diagonals until none gets lower. It does so after wide triangles have been dropped: a straight outline is one great circle, and would take a pass for each of its centres.
`bench.meshes.delaunay` gets the same triangles in another way. It joins SciPy's tied triangles into polygons, and sorts each polygon's corners by angle.

**Result,** with no row left out. Rows were made up, between centres and levels.

| mesh | triangles that differ | analysis | worst difference | largest increment |
|---|---|---|---|---|
| ICON's R02B04, with made-up terrain and 8 members | 0 of 40,956 | 6 levels, 12,000 rows, all 20,480 columns | 1.1e-10 | 7.7 |
| RRFS's mesh, `zgrid` and 3 members | 0 of 449,893 | 4 levels, 8,000 rows, 6,000 columns compared | 4.2e-10 | 6.8 |

Both had the reference's bits on 4 nodes with one killed, after a restore from the archive, and with their cells shuffled. With no observations, the files kept every value.

**A wrong guess.** The first comparison differed by 2e-6 and 8e-6, because it rounded the levels' heights to float32. The mesh keeps their float64 middles.

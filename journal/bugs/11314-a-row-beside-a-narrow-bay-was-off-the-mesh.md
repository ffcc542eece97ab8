# 11314. A row beside a narrow bay was off the mesh

Status: current

Area: files and the filter

**How it showed.** The check of nearest cells on real meshes found it. On a real ocean mesh of 480 km, 6 of 100,000 places that were drawn inside its triangles were refused.

**Cause.** The search began at the nearest centre, which lay across the land, and no triangle's circle led from there to the place.

**Fix.** If that search fails, it is repeated from the six nearest centres. A million rows off a mesh of 490,000 cells now take 4.2 s of processor time, against 1.6. Rows on it take as long as before.

**Test.** `test_a_place_in_a_triangle_is_on_the_mesh_though_its_nearest_centre_is_across_a_gap`.

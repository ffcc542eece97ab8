# 11305. A mesh was read from its files by names and positions

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. Heights in km, above the ground or downwards were taken for metres above sea level. A latitude in `degrees_N` was taken for the longitude. ICON's table `cell_domain_id` gave a mesh four levels. A field `height` on pressure levels replaced those levels in an export.

**Cause.** `height` was taken by its name, one spelling of one label was known, and any second dimension counted as levels, with the mesh's own file first.

**Fix.** Heights are converted or refused by their labels, and on levels of their own they are only a field. Both coordinates' labels count, in all of CF's spellings. Labelled levels come first. Others count only in the last file, and only if floats lie on them.

**Test.** `tests/placing/test_mesh_files.py`.

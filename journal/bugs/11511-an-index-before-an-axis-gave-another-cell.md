# 11511. An index before the start of an axis gave another cell

Status: current

Area: the client

**Who found it.** An outside test of reading.

**How it showed.** On 6 cells, `read(k).t.isel(x=-8)` and `window("t", x=-8)` gave cell 4, and a series gave cell 0 for `x=-100`.

**Cause.** xarray adds the length to a negative index of a lazy array, and checks nothing. The one check that there was took the -2 that arrived for a valid index. Series and meshes had none.

**Fix.** All four kinds of lazy array read through `read_at`, which refuses any index that is still negative, or is too large.

**Test.** `test_an_index_beyond_an_axis_gives_no_other_cell`.

# 7307. `cluster.open` ran an old filter that is known to be wrong

Status: fixed

Area: files and the filter

**How it showed.** The `letkf` of storage format 9 counts a row twice on a short periodic axis. A script was refused, but `cluster.open(name).run()` only warned.

**Cause.** No stored module was judged, since a module does not show what its source meant ([6401](../6401-what-remains-of-k12-k19-and-k21.md)).

**Fix.** The description does show the stock filter, its reach and its levels, so `run` refuses those cases. For a user's own module, and for an operator that leaves no column to show it, nothing stored can tell. Refusing all would stop every sound forecast of an earlier release, so the warning stays there.

**Test.** `tests/cluster/test_doubtful_inputs.py`.

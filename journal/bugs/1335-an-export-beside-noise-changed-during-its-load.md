# 1335. An export beside random numbers was restored though it changed during the load

Status: current

Area: the client

**How it showed.** We attacked [1324](1324-an-export-that-loses-a-chunk-after-its-check.md). A function of slices returned one field of an export, and unseeded noise for another.
The export lost a chunk while the pieces were sent, and the simulation started with -2147461723 there. An export that was overwritten then was not noticed either (P70).

**Cause.** Exports were checked again after the hashing, and later reads were compared with the hash. Noise has no hash.

**Fix.** Without a hash, the read that finishes last checks the exports again. If it raises, its piece is not sent, so the load cannot end.

**Test.** Both cases of `test_an_export_beside_noise_that_changes_during_the_load_is_refused` fail without the fix.

**Cost.** In such a load, one more `stat` for each file. An export at a URL is read once more.

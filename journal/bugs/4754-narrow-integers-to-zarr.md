# 4754. Regression (e30b83ab): a commit's integers can no longer be saved as Zarr in a smaller type

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** other (OverflowError)

**Promise:** a commit is an ordinary Dataset

**How it showed:** `state.alive.encoding['dtype'] = 'i1'; state.to_zarr(path)` raises "Python integer -2147461723 out of bounds for int8". So does `field.values = field.values.astype('u1')`. Both work in 1fa55793. `astype` and `encoding=` still work.

**Cause:** python/stratus/client/state.py:177 puts `fill_value=LOST_INTEGER` in each integer field's encoding.

**Control:** the type stays i4.

**Fix.** An attribute tells such a copy from an export, and the encoding is as it was.

**Test.** `test_an_edited_commit_of_integers_starts_a_simulation`.

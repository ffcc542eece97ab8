# 36. Reading: URLs that cannot mix, errors that cannot be missed, and two routes

Status: current

**Problem.** A Zarr reader is lazy, does not retry, and takes a 404 for a chunk to mean "all fill
values". Each habit can turn a fault into a wrong answer that nobody notices.

- A store's path holds the simulation's **id** and the iteration's **number**. With `newest` in it,
  one array would mix iterations. With a name in it, deleting and remaking `demo` under an open
  Dataset would mix simulations, so a name is refused there though every other route takes one.
- A valid chunk key never gets 404: expired or deleted is 410, unreachable 503, and not yet committed
  409. The last is easy to miss, because the same condition *is* a 404 for the metadata.
- A node that is short of memory makes readers wait, and tells uploaders to come back. Uploaders
  retry and xarray does not.

**Chunks** are at most 2^17 cells, with whole columns where there are up to 128 levels: 100 x 32 x 32
for the storm. The main job's readers take 100 x 64 x 64 windows at any offset. By arithmetic, not by
trial:

| chunk | requests for a window | cells read for each one wanted | requests for the stand-in's state |
|---|---|---|---|
| 100 x 16 x 16 | 25 | 1.6 | 3,220 |
| **100 x 32 x 32** | 9 | 2.25 | 864 |
| 100 x 64 x 64 | 4 | 4 | 216 |

They are not compressed: general compressors save a quarter of these bytes at several nanoseconds a
value ([20](020-predicting-cells.md)), and the processor is the node's.

**A plain window route** wastes nothing, so there is one beside Zarr. Four local nodes holding the
stand-in's initial state, on a very busy 32-core Xeon VM (load 110), read from Python:

| | `xarray` on the Zarr store | `GET .../cells` |
|---|---|---|
| one field of a window: fastest and median of 30 | 14 - 29 ms | 4 - 9 ms |
| the whole state, 323 MB, once | 2.0 s | 1.7 s |

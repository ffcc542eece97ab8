# 11207. Lost Zarr chunks and shards were data

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** A state with shards started with 0 in 4,860 cells. Stations got 250 K for 280, and half of a radar's rays got 0 dBZ.

**Cause.** `nchunks_initialized` counts whole shards, also where they overhang or are half written. Tables and radar volumes were not checked at all.

**Fix.** Each shard's index is read. Checking every sharded store's values against its fill value would have refused whole stores that hold a 0. Tables and volumes are refused if their store lacks a chunk, and its fill value would count. If the store cannot be found, a whole chunk of that value is the sign.

**Test.** `tests/client/test_lost_chunks.py`.

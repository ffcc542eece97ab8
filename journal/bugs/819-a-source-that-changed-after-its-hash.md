# 819. A source that changed after it was hashed was loaded

Status: current

Area: the client

## How it showed

The file behind a function or a dict of lazy arrays changed during a load. Commit 0 had other cells than its stored hash,
so the script ran again with the first state and no conflict. A dict of an export's arrays restored a lost chunk as zeros.

## The cause

[815](815-a-source-replaced-during-a-load.md) and [817](817-damage-that-a-restore-missed.md) needed the source's path.

## The fix

No piece is sent unless it has the cells that were hashed. The pieces cut across the hashed slabs, and a function may
depend on its box. So the client hashes its pieces, compares the slabs around them again, and compares each piece as it sends it.
A refused load holds no wrong piece, and the first state can still finish it.

The client also finds the paths behind the lazy arrays of xarray, Dask and Zarr (`client/sources.py`). It watches them, and
checks those that are exports. An export's chunks have checksums, so a flipped bit is an error for any reader.

Three cases cannot be compared with anything, and load what the source gives: a function that differs at each call, as
unseeded noise does; a source that was already damaged behind a function; and an array of another library, or a chunk that is
rewritten in place, during the one read that copies it to the temporary folder.

Unseeded noise that is so sparse that two reads of a slab can agree looked like a source that changed once, and was refused.
[956](956-sparse-noise-in-an-initial-state.md) fixes that.

## The test

`test_no_cell_is_loaded_from_a_source_that_changed_after_it_was_hashed`, and in `test_exports.py` the two tests of lazy arrays
and the test of flipped bits.

## What it cost

A lone client reads each cell four times, and not twice. With `part`, a client reads its share twice and the slabs around it
again: a quarter more time with 100 loaders and two billion cells, in 220 MB of memory.

We also measured a cost of [810](810-parts-of-two-initial-states.md). With `part` there is no temporary copy, so the hash decompresses
a chunk again for each level. That took six times as long for chunks of 100 levels. A function that knows only its own share is refused.
